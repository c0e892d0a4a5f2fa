/* The controller of test_curtailment.py. It outputs the commanded power limit, and holds one of 0 % through misses.
 * Any other limit rises by 10 % per miss. */
#include "quorumloop.h"

static void compute_step(void *state, const quorumloop_input *input, float *setpoints) {
    (void)state;
    setpoints[0] = input->command ? input->command[0] : 100.0f;
    setpoints[1] = 1.0f;
}

static void write_safe_setpoints(float *setpoints) {
    if (setpoints[0] != 0.0f) {
        setpoints[0] = setpoints[0] < 90.0f ? setpoints[0] + 10.0f : 100.0f;
    }
    setpoints[1] = 0.0f;
}

void quorumloop_get_trip_range(uint32_t setpoint_index, float *minimum, float *maximum) {
    if (setpoint_index == 0) {
        *minimum = 0.0f;
        *maximum = 0.01f;
    }
}

void quorumloop_write_trip_setpoints(float *setpoints) { setpoints[0] = 0.0f; }

void quorumloop_write_unknown_state_setpoints(float *setpoints) { setpoints[0] = 0.01f; }

static const quorumloop_controller CONTROLLER = {
    .abi_version = QUORUMLOOP_ABI_VERSION,
    .version = 1,
    .name = "curtailment",
    .channels = (const quorumloop_channel[]){{.name = "power", .unit = "kW"}},
    .channel_count = 1,
    .sources = (const quorumloop_source[]){{"meter", (const uint32_t[]){0}, 1}},
    .source_count = 1,
    .setpoints = (const quorumloop_setpoint[]){{"power_limit", "%", 100.0f}, {"contactor", NULL, 0.0f}},
    .setpoint_count = 2,
    .command_fields = (const quorumloop_command_field[]){{"percent", 0.0f, 100.0f}},
    .command_field_count = 1,
    .state_size = 4,
    .step = compute_step,
    .write_safe_setpoints = write_safe_setpoints,
};

const quorumloop_controller *quorumloop_get_controller(void) { return &CONTROLLER; }
