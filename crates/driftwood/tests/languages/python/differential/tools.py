import threading


def outcome(function, *arguments, **options):
    try:
        return function(*arguments, **options)
    except BaseException as error:
        return type(error).__name__


def in_thread(function, *arguments, **options):
    thread = threading.Thread(target=function, args=arguments, **options)
    thread.start()
    return thread


def in_threads(count, function):
    """What `function` returns or raises on each, given its number."""
    outcomes = [None] * count

    def run(number):
        outcomes[number] = outcome(function, number)

    for thread in [in_thread(run, number) for number in range(count)]:
        thread.join()
    return outcomes
