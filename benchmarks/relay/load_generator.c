/* Publishes periodic frames into a relay and verifies every frame that its subscribers receive.
 *
 * The connections are inherited descriptors whose handshakes are complete. `load.py` writes the parameters to standard
 * input. Standard output has an empty line at each end of the measurement, and then one JSON object. Delay counts from a
 * frame's scheduled time, so backpressure is included. The subscribers poll without sleeping, so the relay pays for no
 * wake-up that a remote peer would hide. */
#define _GNU_SOURCE
#include <endian.h>
#include <err.h>
#include <errno.h>
#include <openssl/evp.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

enum Protocol { LINK, NATS, RTMP, HTTP };
enum Phase { WARM_UP, MEASUREMENT, PHASE_COUNT };
enum { MAX_SINK_COUNT = 8, BUFFER_SIZE = 1 << 19, BIN_COUNT = 200000, BIN_NS = 10000 };
enum { FRAMES_PER_S = 30, FRAMES_PER_KEYFRAME = 60, DRAIN_TIMEOUT_S = 3 };
enum { LINK_FRAME = 0, LINK_FRAGMENT = 1, LINK_LIVE_FRAGMENT = 3 };
enum { RECORD_FRAME = 0, RECORD_KEEPALIVE = 3, RECORD_LATE = 5, RTMP_VIDEO = 9 };
enum { TLS_HEADER_SIZE = 5, TLS_TAG_SIZE = 16, TLS_PLAINTEXT_SIZE = 1 << 14, TLS_APPLICATION_DATA = 23 };
enum { TLS_RECORD_SIZE = TLS_HEADER_SIZE + TLS_PLAINTEXT_SIZE + 1 + TLS_TAG_SIZE, TLS_READ_SIZE = 1 << 18 };
#define NS_PER_S 1000000000ull
#define FIRST_SEQUENCE (1ull << 26)
#define FIRST_WATERMARK (2ull << 26)
#define PACKED __attribute__((packed))

typedef struct PACKED { uint8_t kind, flags; uint32_t length; uint64_t sequence, origin_time_us; } RecordHeader;
typedef struct PACKED { uint8_t kind; uint16_t channel; uint64_t watermark, ingest_time_us; RecordHeader record; } LinkHeader;
typedef struct PACKED { LinkHeader frame; uint32_t offset, size; } FragmentHeader;
/* A payload begins and ends with the same stamp. */
typedef struct PACKED { uint32_t channel, size; uint64_t number, scheduled_ns; } Stamp;

/* One direction of a connection. `cipher` is NULL without TLS. */
typedef struct {
    int descriptor;
    EVP_CIPHER_CTX *cipher;
    uint8_t vector[12], incomplete_record[TLS_RECORD_SIZE];
    uint64_t sequence;
    size_t incomplete_size;
} Connection;

typedef struct {
    Connection connection;
    int protocol;
    char *buffer;
    size_t size;
    uint64_t *next_numbers; /* By channel; 0 if the channel is not subscribed. */
    char *assembled_payload; /* Parents send whole frames, so the relay splits one frame at a time. */
    uint32_t rtmp_lengths[64];
    uint8_t rtmp_types[64];
} Subscriber;

typedef struct {
    int epoll_descriptor, cpu;
    _Atomic uint64_t frame_count, payload_bytes;
    uint32_t delay_counts[PHASE_COUNT][BIN_COUNT];
} Sink;

typedef struct { Connection *publisher; int subscriber_count; } Channel;
typedef struct { uint64_t time_ns, input_count, output_count, output_bytes; } Sample;

static Sink sinks[MAX_SINK_COUNT];
static Channel *channels;
static int sink_count, channel_count, publisher_protocol, frame_size, keyframe_size;
static _Atomic int phase;

static uint64_t read_clock_ns(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return time.tv_sec * NS_PER_S + time.tv_nsec;
}

static int read_parameter(void) {
    int value;
    if (scanf("%d", &value) != 1) errx(1, "expected an integer parameter");
    return value;
}

static void pin_thread(int cpu) {
    cpu_set_t set;
    CPU_ZERO(&set);
    CPU_SET(cpu, &set);
    if (sched_setaffinity(0, sizeof set, &set)) err(1, "cannot use CPU %d", cpu);
}

static void read_connection(Connection *connection, int is_sending) {
    connection->descriptor = read_parameter();
    if (!read_parameter()) return;
    uint8_t key[16];
    for (size_t index = 0; index < sizeof key; index++) key[index] = read_parameter();
    for (size_t index = 0; index < sizeof connection->vector; index++) connection->vector[index] = read_parameter();
    connection->sequence = read_parameter();
    connection->cipher = EVP_CIPHER_CTX_new();
    EVP_CipherInit_ex(connection->cipher, EVP_aes_128_gcm(), NULL, key, NULL, is_sending);
}

static void start_record(Connection *connection, const uint8_t *header) {
    uint8_t nonce[12];
    for (int index = 0; index < 12; index++)
        nonce[index] = connection->vector[index] ^ (index < 4 ? 0 : connection->sequence >> 8 * (11 - index));
    connection->sequence++;
    EVP_CipherInit_ex(connection->cipher, NULL, NULL, NULL, nonce, -1);
    EVP_CipherUpdate(connection->cipher, NULL, &(int){0}, header, TLS_HEADER_SIZE);
}

/* Returns the size of the records in `output`. */
static size_t seal_records(Connection *connection, const uint8_t *data, size_t size, uint8_t *output) {
    uint8_t *end = output;
    for (size_t offset = 0; offset < size; offset += TLS_PLAINTEXT_SIZE) {
        int length = size - offset < TLS_PLAINTEXT_SIZE ? size - offset : TLS_PLAINTEXT_SIZE;
        int record_length = length + 1 + TLS_TAG_SIZE;
        memcpy(end, (uint8_t[]){TLS_APPLICATION_DATA, 3, 3, record_length >> 8, record_length}, TLS_HEADER_SIZE);
        start_record(connection, end);
        end += TLS_HEADER_SIZE;
        EVP_CipherUpdate(connection->cipher, end, &(int){0}, data + offset, length);
        EVP_CipherUpdate(connection->cipher, end + length, &(int){0}, (uint8_t[]){TLS_APPLICATION_DATA}, 1);
        EVP_CipherFinal_ex(connection->cipher, end, &(int){0});
        EVP_CIPHER_CTX_ctrl(connection->cipher, EVP_CTRL_AEAD_GET_TAG, TLS_TAG_SIZE, end + length + 1);
        end += record_length;
    }
    return end - output;
}

/* Like `read`. */
static ssize_t read_plaintext(Connection *connection, char *output, size_t max_size) {
    if (!connection->cipher) return read(connection->descriptor, output, max_size);
    static __thread uint8_t input[TLS_READ_SIZE];
    size_t size = connection->incomplete_size, output_size = 0;
    ssize_t count = read(connection->descriptor, input + size, (max_size < sizeof input ? max_size : sizeof input) - size);
    if (count <= 0) return count;
    uint8_t *record = memcpy(input, connection->incomplete_record, size), *end = input + size + count;
    while (end - record >= TLS_HEADER_SIZE) {
        int length = (record[3] << 8 | record[4]) - TLS_TAG_SIZE;
        if (length < 1 || length > TLS_PLAINTEXT_SIZE + 1) errx(1, "a TLS record has %d bytes of plaintext", length);
        uint8_t *tag = record + TLS_HEADER_SIZE + length, *plaintext = (uint8_t *)output + output_size;
        if (tag + TLS_TAG_SIZE > end) break;
        start_record(connection, record);
        EVP_CipherUpdate(connection->cipher, plaintext, &(int){0}, record + TLS_HEADER_SIZE, length);
        EVP_CIPHER_CTX_ctrl(connection->cipher, EVP_CTRL_AEAD_SET_TAG, TLS_TAG_SIZE, tag);
        if (!EVP_CipherFinal_ex(connection->cipher, plaintext, &(int){0})) errx(1, "a TLS record is not authentic");
        if (plaintext[length - 1] == TLS_APPLICATION_DATA) output_size += length - 1;
        record = tag + TLS_TAG_SIZE;
    }
    memcpy(connection->incomplete_record, record, connection->incomplete_size = end - record);
    errno = EAGAIN;
    return output_size ? (ssize_t)output_size : -1;
}

static void verify_payload(Sink *sink, Subscriber *subscriber, const char *payload, size_t size, uint64_t now_ns) {
    const Stamp *stamp = (const Stamp *)payload;
    if (size < 2 * sizeof *stamp || stamp->size != size || stamp->channel >= (uint32_t)channel_count ||
        memcmp(payload, payload + size - sizeof *stamp, sizeof *stamp))
        errx(1, "a payload of %zu bytes is corrupt", size);
    uint64_t expected_number = subscriber->next_numbers[stamp->channel]++;
    if (stamp->number != expected_number)
        errx(1, "channel %u delivered frame %lu; expected %lu", stamp->channel, stamp->number, expected_number);
    uint64_t bin = (now_ns - stamp->scheduled_ns) / BIN_NS;
    sink->delay_counts[phase][bin < BIN_COUNT ? bin : BIN_COUNT - 1]++;
    sink->payload_bytes += size;
    sink->frame_count++;
}

/* Each parser returns the size of the message at `data`, or 0 if its header is incomplete, and locates any payload. */
typedef struct { size_t size, payload_offset, payload_size; } Message;

static Message parse_link_message(const char *data, size_t size) {
    const LinkHeader *header = (const LinkHeader *)data;
    if (header->kind == LINK_FRAGMENT) errx(1, "the relay sent a low-priority frame; expected live frames only");
    if (header->kind == LINK_LIVE_FRAGMENT) {
        const FragmentHeader *fragment = (const FragmentHeader *)data;
        return (Message){size < sizeof *fragment ? 0 : sizeof *fragment + be32toh(fragment->size), 0, 0};
    }
    if (header->kind != LINK_FRAME) return (Message){size < 5 ? 0 : 5 + be32toh(*(const uint32_t *)(data + 1)), 0, 0};
    if (size < sizeof *header) return (Message){0};
    size_t length = be32toh(header->record.length);
    return (Message){sizeof *header + length, sizeof *header, length};
}

static Message parse_nats_message(const char *data, size_t size) {
    const char *newline = memchr(data, '\n', size);
    if (!newline) return (Message){0};
    size_t line_size = newline + 1 - data;
    if (*data != 'M') return (Message){line_size, 0, 0};
    size_t length = atol(memrchr(data, ' ', line_size));
    return (Message){line_size + length + 2, line_size, length};
}

/* The chunk size exceeds every message, so a message is one chunk. */
static Message parse_rtmp_message(Subscriber *subscriber, const uint8_t *data, size_t size) {
    int format = *data >> 6, stream = *data & 63;
    size_t header_size = (size_t[]){12, 8, 4, 1}[format];
    if (size < header_size) return (Message){0};
    if (format < 2) {
        subscriber->rtmp_lengths[stream] = data[4] << 16 | data[5] << 8 | data[6];
        subscriber->rtmp_types[stream] = data[7];
    }
    size_t length = subscriber->rtmp_lengths[stream];
    return (Message){header_size + length, header_size + 1, subscriber->rtmp_types[stream] == RTMP_VIDEO ? length - 1 : 0};
}

/* An HTTP/1.1 chunk, which must hold whole records. It verifies their payloads itself. */
static Message parse_http_chunk(Sink *sink, Subscriber *subscriber, const char *data, size_t size, uint64_t now_ns) {
    const char *newline = memchr(data, '\n', size);
    if (!newline) return (Message){0};
    size_t line_size = newline + 1 - data, length = strtoul(data, NULL, 16);
    if (size < line_size + length + 2) return (Message){0};
    if (!length) errx(1, "a viewer's response has ended");
    for (const char *record = newline + 1; record < newline + 1 + length;) {
        const RecordHeader *header = (const RecordHeader *)record;
        if (header->kind == RECORD_FRAME)
            verify_payload(sink, subscriber, record + sizeof *header, be32toh(header->length), now_ns);
        else if (header->kind != RECORD_KEEPALIVE && header->kind != RECORD_LATE)
            errx(1, "a viewer received a gap or the end of its stream");
        record += sizeof *header + be32toh(header->length);
    }
    return (Message){line_size + length + 2, 0, 0};
}

static void add_fragment(Sink *sink, Subscriber *subscriber, const FragmentHeader *fragment, uint64_t now_ns) {
    size_t offset = be32toh(fragment->offset), size = be32toh(fragment->size);
    if (!subscriber->assembled_payload) subscriber->assembled_payload = malloc(BUFFER_SIZE);
    if (offset + size > BUFFER_SIZE) errx(1, "a fragment ends at offset %zu, above the buffer size", offset + size);
    memcpy(subscriber->assembled_payload + offset, fragment + 1, size);
    if (offset + size == be32toh(fragment->frame.record.length))
        verify_payload(sink, subscriber, subscriber->assembled_payload, offset + size, now_ns);
}

static void read_subscriber(Sink *sink, Subscriber *subscriber) {
    ssize_t count =
        read_plaintext(&subscriber->connection, subscriber->buffer + subscriber->size, BUFFER_SIZE - subscriber->size);
    if (count < 0 && errno == EAGAIN) return;
    if (count <= 0) errx(1, "the relay closed a subscriber's connection");
    uint64_t now_ns = read_clock_ns(CLOCK_MONOTONIC);
    char *data = subscriber->buffer;
    size_t size = subscriber->size + count;
    while (size) {
        Message message = subscriber->protocol == LINK   ? parse_link_message(data, size)
                          : subscriber->protocol == NATS ? parse_nats_message(data, size)
                          : subscriber->protocol == RTMP ? parse_rtmp_message(subscriber, (uint8_t *)data, size)
                                                         : parse_http_chunk(sink, subscriber, data, size, now_ns);
        if (!message.size || message.size > size) break;
        if (message.payload_size)
            verify_payload(sink, subscriber, data + message.payload_offset, message.payload_size, now_ns);
        if (subscriber->protocol == LINK && *data == LINK_LIVE_FRAGMENT)
            add_fragment(sink, subscriber, (const FragmentHeader *)data, now_ns);
        data += message.size;
        size -= message.size;
    }
    memmove(subscriber->buffer, data, size);
    subscriber->size = size;
}

static void *run_sink(void *argument) {
    Sink *sink = argument;
    pin_thread(sink->cpu);
    for (;;) {
        struct epoll_event events[64];
        int event_count = epoll_wait(sink->epoll_descriptor, events, 64, 0);
        for (int index = 0; index < event_count; index++) read_subscriber(sink, events[index].data.ptr);
    }
    return NULL;
}

static size_t encode_header(char *output, const Stamp *stamp, int is_keyframe) {
    if (publisher_protocol == NATS) return sprintf(output, "PUB c.%u %u\r\n", stamp->channel, stamp->size);
    if (publisher_protocol == RTMP) {
        uint32_t time_ms = stamp->number * 1000 / FRAMES_PER_S, length = stamp->size + 1;
        uint8_t header[] = {6, time_ms >> 16, time_ms >> 8, time_ms, length >> 16, length >> 8, length, RTMP_VIDEO,
                            1, 0, 0, 0, is_keyframe ? 0x12 : 0x22};
        memcpy(output, header, sizeof header);
        return sizeof header;
    }
    RecordHeader record = {RECORD_FRAME, is_keyframe, htobe32(stamp->size), htobe64(FIRST_SEQUENCE + stamp->number),
                           htobe64(read_clock_ns(CLOCK_REALTIME) / 1000)};
    *(LinkHeader *)output = (LinkHeader){LINK_FRAME, htobe16(stamp->channel), htobe64(FIRST_WATERMARK + stamp->number),
                                         htobe64(read_clock_ns(CLOCK_MONOTONIC) / 1000), record};
    return sizeof(LinkHeader);
}

static void publish_frame(int channel, uint64_t number, uint64_t scheduled_ns) {
    static char message[BUFFER_SIZE], records[BUFFER_SIZE];
    int is_keyframe = (number + (channel * 2654435761u >> 8)) % FRAMES_PER_KEYFRAME == 0;
    Stamp stamp = {channel, is_keyframe ? keyframe_size : frame_size, number, scheduled_ns};
    char *payload = message + encode_header(message, &stamp, is_keyframe), *end = payload + stamp.size;
    memcpy(payload, &stamp, sizeof stamp);
    memcpy(end - sizeof stamp, &stamp, sizeof stamp);
    if (publisher_protocol == NATS) end = mempcpy(end, "\r\n", 2);
    Connection *publisher = channels[channel].publisher;
    if (publisher->cipher) end = records + seal_records(publisher, (uint8_t *)message, end - message, (uint8_t *)records);
    for (char *data = publisher->cipher ? records : message; data < end;) {
        ssize_t count = write(publisher->descriptor, data, end - data);
        if (count < 0 && errno != EAGAIN) err(1, "cannot publish channel %d", channel);
        if (count > 0) data += count;
    }
}

static Sample take_sample(uint64_t input_count) {
    Sample sample = {read_clock_ns(CLOCK_MONOTONIC), input_count, 0, 0};
    for (Sink *sink = sinks; sink < sinks + sink_count; sink++) {
        sample.output_count += sink->frame_count;
        sample.output_bytes += sink->payload_bytes;
    }
    return sample;
}

static double compute_percentile_ms(enum Phase measured_phase, double fraction) {
    uint64_t total_count = 0, count = 0;
    for (int bin = 0; bin < BIN_COUNT; bin++)
        for (int sink = 0; sink < sink_count; sink++) total_count += sinks[sink].delay_counts[measured_phase][bin];
    int bin = 0;
    for (; count < total_count * fraction; bin++)
        for (int sink = 0; sink < sink_count; sink++) count += sinks[sink].delay_counts[measured_phase][bin];
    return bin * (BIN_NS / 1e6);
}

static void read_subscriber_parameters(Subscriber *subscriber) {
    Sink *sink = &sinks[read_parameter()];
    read_connection(&subscriber->connection, 0);
    subscriber->protocol = read_parameter();
    subscriber->buffer = malloc(BUFFER_SIZE);
    subscriber->next_numbers = calloc(channel_count, sizeof(uint64_t));
    for (int count = read_parameter(); count; count--) {
        int channel = read_parameter();
        subscriber->next_numbers[channel] = 1;
        channels[channel].subscriber_count++;
    }
    struct epoll_event event = {EPOLLIN, {.ptr = subscriber}};
    if (epoll_ctl(sink->epoll_descriptor, EPOLL_CTL_ADD, subscriber->connection.descriptor, &event)) err(1, "epoll_ctl");
}

static int *create_permutation(int count) {
    int *values = calloc(count, sizeof *values);
    for (int index = 0; index < count; index++) {
        int other_index = random() % (index + 1);
        values[index] = values[other_index];
        values[other_index] = index;
    }
    return values;
}

static void report_progress(void) {
    putchar('\n');
    fflush(stdout);
}

int main(void) {
    pin_thread(read_parameter());
    sink_count = read_parameter();
    if (sink_count > MAX_SINK_COUNT) errx(1, "sink_count=%d; expected at most %d", sink_count, MAX_SINK_COUNT);
    for (Sink *sink = sinks; sink < sinks + sink_count; sink++) {
        sink->cpu = read_parameter();
        sink->epoll_descriptor = epoll_create1(0);
    }
    uint64_t warm_up_ns = read_parameter() * NS_PER_S, duration_ns = read_parameter() * NS_PER_S;
    publisher_protocol = read_parameter();
    frame_size = read_parameter();
    keyframe_size = read_parameter();
    int publisher_count = read_parameter();
    Connection *publishers = calloc(publisher_count, sizeof *publishers);
    for (int index = 0; index < publisher_count; index++) read_connection(&publishers[index], 1);
    channel_count = read_parameter();
    channels = calloc(channel_count, sizeof *channels);
    for (int channel = 0; channel < channel_count; channel++) channels[channel].publisher = &publishers[read_parameter()];
    for (int count = read_parameter(); count; count--) read_subscriber_parameters(calloc(1, sizeof(Subscriber)));
    for (Sink *sink = sinks; sink < sinks + sink_count; sink++) pthread_create(&(pthread_t){0}, NULL, run_sink, sink);

    int *channel_order = create_permutation(channel_count);
    uint64_t start_ns = read_clock_ns(CLOCK_MONOTONIC) + NS_PER_S / 100, input_count = 0, expected_count = 0;
    Sample first = {0};
    for (;; input_count++) {
        uint64_t offset_ns = input_count * NS_PER_S / FRAMES_PER_S / channel_count;
        while (read_clock_ns(CLOCK_MONOTONIC) < start_ns + offset_ns) continue;
        if (offset_ns >= warm_up_ns + duration_ns) break;
        if (phase == WARM_UP && offset_ns >= warm_up_ns) {
            first = take_sample(input_count);
            phase = MEASUREMENT;
            report_progress();
        }
        int channel = channel_order[input_count % channel_count];
        publish_frame(channel, input_count / channel_count + 1, start_ns + offset_ns);
        expected_count += channels[channel].subscriber_count;
    }
    Sample last = take_sample(input_count), sample = last;
    report_progress();
    for (; sample.output_count != expected_count; sample = take_sample(input_count))
        if (sample.time_ns > last.time_ns + DRAIN_TIMEOUT_S * NS_PER_S)
            errx(1, "%lu frames were delivered; expected %lu", sample.output_count, expected_count);
    printf("{\"duration_s\": %f, \"input_frame_count\": %lu, \"output_bytes\": %lu, "
           "\"p50_ms\": %.2f, \"p99_ms\": %.2f, \"cold_p99_ms\": %.2f}\n",
           (last.time_ns - first.time_ns) / 1e9, last.input_count - first.input_count,
           last.output_bytes - first.output_bytes, compute_percentile_ms(MEASUREMENT, 0.5),
           compute_percentile_ms(MEASUREMENT, 0.99), compute_percentile_ms(WARM_UP, 0.99));
    return 0;
}
