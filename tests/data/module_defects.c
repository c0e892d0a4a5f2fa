/* A controller with one defect per selector. That is the command's value, or else the second reading, less 1000. With
 * -DSELECTS_BY_LOOP, it is the loop's number. The order matches DEFECTS in tests/commands/modules/isolation.rs. */
#include <assert.h>
#include <stdlib.h>
#include <string.h>

#include "quorumloop.h"

enum {
    NONE, STATIC_VARIABLE, HEAP, UNINITIALIZED_STACK, WILD_STACK_WRITE, CONSTANT_WRITE, MEMSET, WRITE_THEN_ABORT,
    ABORT, OUT_OF_BOUNDS, ENDLESS_LOOP, RECURSION, FAILED_ASSERTION, EXIT, NAN_BITS, RANDOM_WRITES, SLOW_STEP, SLOW_TABLE,
};
enum { RESULT, TRIP_FLAG };

static volatile float previous_value, table_sum;
static unsigned char bytes[700];
static const float GAINS[4] = {1, 2, 3, 4};

static float exchange_value(volatile float *address, float value) {
    float previous = *address;
    *address = value;
    return previous;
}

__attribute__((noinline)) static float read_uninitialized_stack(float value) {
    volatile float buffer[64];
    return exchange_value(&buffer[(int)value / 1000 + 7], value);
}

__attribute__((noinline)) static int recurse(volatile uint32_t *depth) {
    if (++*depth == 0) return 0;
    int result = recurse(depth);
    return result * (int)*depth + 1;
}

typedef float float_vector __attribute__((vector_size(16), aligned(1)));

/* Writes unaligned values and ranges to the data, the heap and a little beyond the memory. */
__attribute__((noinline)) static void write_random_addresses(uint64_t random_state) {
    for (int index = 0; index < 8; index++) {
        random_state = (random_state + 1) * 6364136223846793005u;
        char *address = (char *)(uintptr_t)(255000 + (random_state >> 32) % (index < 7 ? 100000 : 450000));
        size_t length = (random_state >> 20) % 900;
        switch (random_state >> 61) {
        case 0: memset(address, 0x55, length); break;
        case 1: memmove(address, GAINS, length); break;
        case 2: *(volatile uint64_t *)(address + 300) = ~0ull; break;
        case 3: *(volatile double *)address = 0.1; break;
        case 4: *(volatile float_vector *)address = (float_vector){0.1f, 0.1f, 0.1f, 0.1f}; break;
        case 5: *(volatile uint16_t *)address = 0xffff; break;
        default: *(volatile char *)address = 1;
        }
    }
}

static float sum_series(float value, int term_count) {
    for (int index = 1; index <= term_count; index++) value = 0.999f * value + 1.0f / (float)index;
    return value;
}

static void step(void *state, const quorumloop_input *input, float *setpoints) {
    float value = input->values[0];
#ifdef SELECTS_BY_LOOP
    int selector = input->period_ns == 2000000 ? NONE : (int)input->loop_id;
#else
    int selector = (int)(input->command ? input->command[0] : input->values[1]) - 1000;
#endif
    /* Every loop reads what any defect writes. */
    float *volatile block = malloc(64);
    setpoints[RESULT] = value * *(const volatile float *)&GAINS[1] + previous_value + block[8] + bytes[650];
    setpoints[TRIP_FLAG] = input->command && input->command[1] == 1;
    ++*(uint32_t *)state;
    switch (selector) {
    case STATIC_VARIABLE: previous_value = value; break;
    case HEAP: block[8] = value; break;
    case UNINITIALIZED_STACK: setpoints[RESULT] = read_uninitialized_stack(value); break;
    case WILD_STACK_WRITE: setpoints[RESULT] = exchange_value((float *)__builtin_frame_address(0) - 2500, value); break;
    case CONSTANT_WRITE: exchange_value((volatile float *)&GAINS[1], value); break;
    case MEMSET: memset(bytes, (int)value, sizeof bytes - input->elapsed_periods % 8); break;
    case WRITE_THEN_ABORT:
        previous_value = value;
        if (value > 5) abort();
        break;
    case ABORT: abort();
    case OUT_OF_BOUNDS: setpoints[1 << 28] = value; break;
    case ENDLESS_LOOP: for (;;) previous_value = (float)++*(volatile uint32_t *)state;
    case RECURSION: setpoints[RESULT] = (float)recurse(state); break;
    case FAILED_ASSERTION: assert(input->period < 0); break;
    case EXIT: exit(0);
    case NAN_BITS: ((float *)state)[1] = (value - value) / (value - value); break;
    case RANDOM_WRITES: write_random_addresses((uint64_t)(1000 * value + 1e6f)); break;
    case SLOW_STEP: setpoints[RESULT] += sum_series(previous_value = value, 500000); break;
    case SLOW_TABLE:
        if (table_sum == 0) table_sum = sum_series(1, 200000000);
        setpoints[RESULT] = table_sum;
        break;
    }
    free(block);
}

static const quorumloop_channel CHANNELS[] = {{.name = "value"}, {.name = "selector"}};
static const uint32_t INDEXES[] = {0, 1};
static const quorumloop_source SOURCES[] = {{"meter", INDEXES, 2}};
static const quorumloop_setpoint SETPOINTS[] = {{"result", "", 0}, {"trip", "", 0}};
static const quorumloop_command_field FIELDS[] = {{"selector", 0, 2000}, {"trip", 0, 1}};
static const quorumloop_controller CONTROLLER = {
    .abi_version = QUORUMLOOP_ABI_VERSION, .version = 1, .name = "defects", .channels = CHANNELS, .channel_count = 2,
    .sources = SOURCES, .source_count = 1, .setpoints = SETPOINTS, .setpoint_count = 2, .command_fields = FIELDS,
    .command_field_count = 2, .state_size = 8, .step = step,
};

const quorumloop_controller *quorumloop_get_controller(void) { return &CONTROLLER; }

bool quorumloop_is_latching_command(const float *values) { return values[1] == 1; }

void quorumloop_get_trip_range(uint32_t setpoint_index, float *minimum, float *maximum) {}
void quorumloop_write_trip_setpoints(float *setpoints) { setpoints[TRIP_FLAG] = 1; }

/* Gives the cache a snapshot for the period, beside the compiled code. */
void quorumloop_prepare_module(int64_t period_ns) {
    static volatile int64_t prepared_period_ns;
    prepared_period_ns = period_ns;
}
