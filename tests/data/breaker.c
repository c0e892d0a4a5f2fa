/* Outputs its command. The mode 2 is a trip and latches. The mode 3 is the unknown state. */
#include "quorumloop.h"

enum { POWER, MODE };

static void compute_step(void *state, const quorumloop_input *input, float *setpoints) {
    for (int index = POWER; input->command && index <= MODE; index++) setpoints[index] = input->command[index];
#ifdef TRIPS_ON_OVERLOAD
    if (setpoints[POWER] > 900) setpoints[POWER] = 0, setpoints[MODE] = 2;
#endif
}

bool quorumloop_is_latching_command(const float *values) { return values[MODE] == 2; }

#ifdef DECLARES_TRIP_RANGE
void quorumloop_get_trip_range(uint32_t setpoint_index, float *minimum, float *maximum) {
    if (setpoint_index == MODE) *minimum = 2, *maximum = 3;
}

void quorumloop_write_unknown_state_setpoints(float *setpoints) { setpoints[MODE] = 3; }
#endif

#ifdef DECLARES_TRIP_SETPOINTS
void quorumloop_write_trip_setpoints(float *setpoints) { setpoints[MODE] = 2; }
#endif

static const quorumloop_controller CONTROLLER = {
    .abi_version = QUORUMLOOP_ABI_VERSION,
    .version = 1,
    .name = "breaker",
    .channels = (const quorumloop_channel[]){{.name = "power", .unit = "kW"}},
    .channel_count = 1,
    .sources = (const quorumloop_source[]){{"meter", (const uint32_t[]){0}, 1}},
    .source_count = 1,
    .setpoints = (const quorumloop_setpoint[]){{"power", "kW", 0}, {"mode", NULL, 0}},
    .setpoint_count = 2,
    .command_fields = (const quorumloop_command_field[]){{"power", 0, 1000}, {"mode", 0, 2}},
    .command_field_count = 2,
    .state_size = 4,
    .step = compute_step,
};

const quorumloop_controller *quorumloop_get_controller(void) { return &CONTROLLER; }
