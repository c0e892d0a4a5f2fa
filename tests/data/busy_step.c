/* A controller whose step takes a time in proportion to -DTERM_COUNT, about 2 ns each. */
#include "quorumloop.h"

static void step(void *state, const quorumloop_input *input, float *setpoints) {
    float sum = input->values[0];
    for (int index = 0; index < TERM_COUNT; index++) sum = 0.999f * sum + input->values[0];
    setpoints[0] = *(float *)state = sum;
}

static const quorumloop_channel CHANNELS[] = {{.name = "value"}};
static const uint32_t INDEXES[] = {0};
static const quorumloop_source SOURCES[] = {{"meter", INDEXES, 1}};
static const quorumloop_setpoint SETPOINTS[] = {{"sum", "", 0}};
static const quorumloop_controller CONTROLLER = {
    .abi_version = QUORUMLOOP_ABI_VERSION, .version = 1, .name = "busy", .channels = CHANNELS, .channel_count = 1,
    .sources = SOURCES, .source_count = 1, .setpoints = SETPOINTS, .setpoint_count = 1, .state_size = 4, .step = step,
};

const quorumloop_controller *quorumloop_get_controller(void) { return &CONTROLLER; }
