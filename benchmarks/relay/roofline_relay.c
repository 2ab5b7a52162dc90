/* The least work that a relay with a replay buffer does: one copy from the kernel into a prefaulted ring, and one
 * writev per child and tick. It has no control protocol, shaper or failure handling, and it blocks on a slow child.
 *
 * Standard input: tick_us, ring_size, channel_count, the parents' count and descriptors, and the children's count, each
 * followed by its descriptor, its channel count and its channels. The frames have relaytree's link format. */
#define _GNU_SOURCE
#include <endian.h>
#include <err.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

enum { READ_SIZE = 1 << 20, MAX_LINK_COUNT = 256, MAX_BUFFER_COUNT = 1024, REPLAY_FRAME_COUNT = 90 };

typedef struct __attribute__((packed)) {
    uint8_t kind; uint16_t channel; uint64_t watermark, ingest_time_us;
    uint8_t record_kind, flags; uint32_t length; uint64_t sequence, origin_time_us;
} LinkHeader;
typedef struct { int descriptor; char *ring; size_t start, end; } Parent;
typedef struct { int descriptor, buffer_count; ssize_t size; struct iovec buffers[MAX_BUFFER_COUNT]; } Child;
typedef struct { uint64_t last_sequence; char *frames[REPLAY_FRAME_COUNT]; int child_count; Child *children[MAX_LINK_COUNT]; } Channel;

static Child children[MAX_LINK_COUNT];
static Channel *channels;
static size_t ring_size;

static long read_parameter(void) {
    long value;
    if (scanf("%ld", &value) != 1) errx(1, "expected an integer parameter");
    return value;
}

static void flush_child(Child *child) {
    if (child->size && writev(child->descriptor, child->buffers, child->buffer_count) != child->size) err(1, "writev");
    child->size = child->buffer_count = 0;
}

static void forward_frame(LinkHeader *frame, size_t size) {
    Channel *channel = &channels[be16toh(frame->channel)];
    uint64_t sequence = be64toh(frame->sequence);
    if (sequence <= channel->last_sequence) return;
    channel->last_sequence = sequence;
    channel->frames[sequence % REPLAY_FRAME_COUNT] = (char *)frame;
    for (int index = 0; index < channel->child_count; index++) {
        Child *child = channel->children[index];
        child->buffers[child->buffer_count++] = (struct iovec){frame, size};
        child->size += size;
        if (child->buffer_count == MAX_BUFFER_COUNT) flush_child(child);
    }
}

static void read_parent(Parent *parent) {
    if (parent->end + READ_SIZE > ring_size) {
        memmove(parent->ring, parent->ring + parent->start, parent->end -= parent->start);
        parent->start = 0;
    }
    ssize_t count = read(parent->descriptor, parent->ring + parent->end, READ_SIZE);
    if (count <= 0) exit(0);
    for (parent->end += count; parent->end - parent->start >= sizeof(LinkHeader);) {
        LinkHeader *frame = (LinkHeader *)(parent->ring + parent->start);
        size_t size = sizeof *frame + be32toh(frame->length);
        if (parent->start + size > parent->end) break;
        parent->start += size;
        forward_frame(frame, size);
    }
}

int main(void) {
    long tick_ns = read_parameter() * 1000;
    ring_size = read_parameter() + READ_SIZE;
    channels = calloc(read_parameter(), sizeof *channels);
    int epoll_descriptor = epoll_create1(0);
    for (int count = read_parameter(); count; count--) {
        Parent *parent = calloc(1, sizeof *parent);
        parent->descriptor = read_parameter();
        parent->ring = mmap(NULL, ring_size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        madvise(parent->ring, ring_size, MADV_HUGEPAGE);
        memset(parent->ring, 1, ring_size);
        epoll_ctl(epoll_descriptor, EPOLL_CTL_ADD, parent->descriptor, &(struct epoll_event){EPOLLIN, {.ptr = parent}});
    }
    int child_count = read_parameter();
    for (Child *child = children; child < children + child_count; child++) {
        child->descriptor = read_parameter();
        for (int count = read_parameter(); count; count--) {
            Channel *channel = &channels[read_parameter()];
            channel->children[channel->child_count++] = child;
        }
    }
    puts("ready");
    fflush(stdout);
    for (;;) {
        struct epoll_event events[MAX_LINK_COUNT];
        int event_count = epoll_wait(epoll_descriptor, events, MAX_LINK_COUNT, -1);
        struct timespec deadline;
        clock_gettime(CLOCK_MONOTONIC, &deadline);
        deadline.tv_sec += (deadline.tv_nsec + tick_ns) / 1000000000;
        deadline.tv_nsec = (deadline.tv_nsec + tick_ns) % 1000000000;
        for (int index = 0; index < event_count; index++) read_parent(events[index].data.ptr);
        for (Child *child = children; child < children + child_count; child++) flush_child(child);
        clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &deadline, NULL);
    }
}
