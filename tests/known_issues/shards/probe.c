/* A controller whose setpoints are the command in force. Without a command they are -1, and in an operator's trip -7. */
#include "quorumloop.h"
static void initialize_state(void *state, uint32_t loop_id) {}
static void execute_step(void *state, const quorumloop_input *input, float *setpoints) {
    for (int index = 0; index < 2; index++) setpoints[index] = input->command ? input->command[index] : -1.0f;
}
static const quorumloop_channel CHANNELS[] = {{.name = "a"}, {.name = "b"}, {.name = "c"}};
static const uint32_t CHANNEL_INDEXES[] = {0, 1, 2};
static const quorumloop_source SOURCES[] = {{"meter", CHANNEL_INDEXES, 3}};
static const quorumloop_setpoint SETPOINTS[] = {{"p", 0, -7}, {"q", 0, -7}};
static const quorumloop_command_field FIELDS[] = {{"active", 0, 16000000}, {"reactive", 0, 16000000}};
static const quorumloop_controller CONTROLLER = {.abi_version = 1, .version = 1, .name = "probe", .channels = CHANNELS,
    .channel_count = 3, .sources = SOURCES, .source_count = 1, .setpoints = SETPOINTS, .setpoint_count = 2,
    .command_fields = FIELDS, .command_field_count = 2, .state_size = 8, .initialize_state = initialize_state, .step = execute_step};
const quorumloop_controller *quorumloop_get_controller(void) { return &CONTROLLER; }
