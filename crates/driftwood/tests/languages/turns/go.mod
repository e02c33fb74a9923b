module more

go 1.26.0
