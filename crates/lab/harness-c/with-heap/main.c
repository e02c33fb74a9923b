// The relay, with a heap of text that no other harness has. Each turn rewrites a part of it.
//
// Passages, their checksums and the total of those lie on different pages, so a restore that brings back a stale page
// makes them disagree. The relay then aborts.
#define _GNU_SOURCE
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

enum { PASSAGE_BYTES = 4000, WORD_BYTES_MAX = 8 };

static struct {
    char (*passages)[PASSAGE_BYTES];
    uint64_t *sums, count, total, random;
} heap;

static uint64_t mix(uint64_t value) {
    value = (value ^ value >> 31) * 0x9e3779b97f4a7c15;
    return value ^ value >> 29;
}

static uint64_t draw(void) { return mix(mix(++heap.random)); }

static uint64_t checksum(const char *passage) {
    uint64_t sum = 0, word;
    for (int at = 0; at < PASSAGE_BYTES; at += sizeof word) memcpy(&word, passage + at, sizeof word), sum = mix(sum + word);
    return sum;
}

// Words follow Zipf's law and the common ones are short, which makes the text compress like prose.
static void rewrite(uint64_t index) {
    char *passage = heap.passages[index];
    for (int at = 0; at + WORD_BYTES_MAX < PASSAGE_BYTES;) {
        uint64_t drawn = draw(), rarity = (drawn >> 32) % 13, rank = 1 << rarity | drawn & ((1 << rarity) - 1);
        uint64_t letters = mix(rank) & 0x0f0f0f0f0f0f0f0f | 0x6060606060606060;
        memcpy(passage + at, &letters, sizeof letters);
        at += 2 + rarity / 2;
        passage[at++] = ' ';
    }
    heap.total -= heap.sums[index];
    heap.total += heap.sums[index] = checksum(passage);
}

static uint64_t passages_in(const char *variable) { return atoll(getenv(variable)) * 1024 / PASSAGE_BYTES; }

static void build_heap(uint64_t seed) {
    heap.random = seed, heap.count = passages_in("HEAP_KB") + 1;
    heap.passages = calloc(heap.count, PASSAGE_BYTES), heap.sums = calloc(heap.count, sizeof *heap.sums);
    if (!heap.passages || !heap.sums) abort();
    for (uint64_t index = 0; index < heap.count; index++) rewrite(index);
}

static void churn_heap(void) {
    for (uint64_t left = passages_in("CHURN_KB"); left; left--) {
        uint64_t index = draw() % heap.count;
        if (checksum(heap.passages[index]) != heap.sums[index]) abort();
        rewrite(index);
    }
}

static int is_heap_sound(void) {
    uint64_t total = 0;
    for (uint64_t index = 0; index < heap.count; index++) {
        if (checksum(heap.passages[index]) != heap.sums[index]) return 0;
        total += heap.sums[index];
    }
    return total == heap.total;
}

#define HAS_HEAP
#include "../main.c"
