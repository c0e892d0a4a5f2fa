/* Outputs its command. Through misses it keeps the contactor and any mode below the safe one, lowers the power by 1 kW
 * per miss, and gives the safe mode for the mode 4 once the power is 0. */
#include "quorumloop.h"

enum { POWER, MODE, CONTACTOR };

static void compute_step(void *state, const quorumloop_input *input, float *setpoints) {
    for (int index = POWER; input->command && index <= CONTACTOR; index++) setpoints[index] = input->command[index];
}

static void write_safe_setpoints(float *held) {
    if (held[MODE] != 1 && held[MODE] != 2 && held[POWER] == 0) held[MODE] = 3;
    held[POWER] = held[POWER] > 1 ? held[POWER] - 1 : 0;
}

#ifdef DECLARES_TRIPS
void quorumloop_get_trip_range(uint32_t setpoint_index, float *minimum, float *maximum) {
    if (setpoint_index == MODE) *minimum = 1, *maximum = 2;
}

void quorumloop_write_trip_setpoints(float *setpoints) { setpoints[MODE] = 2; }

void quorumloop_write_unknown_state_setpoints(float *setpoints) { setpoints[MODE] = 1.5f; }
#endif

static const quorumloop_controller CONTROLLER = {
    .abi_version = QUORUMLOOP_ABI_VERSION,
    .version = 1,
    .name = "follower",
    .channels = (const quorumloop_channel[]){{.name = "power", .unit = "kW"}},
    .channel_count = 1,
    .sources = (const quorumloop_source[]){{"meter", (const uint32_t[]){0}, 1}},
    .source_count = 1,
    .setpoints = (const quorumloop_setpoint[]){{"power", "kW", 0}, {"mode", NULL, 3}, {"contactor", NULL, 0}},
    .setpoint_count = 3,
    .command_fields = (const quorumloop_command_field[]){{"power", 0, 100000}, {"mode", 0, 4}, {"contactor", 0, 1}},
    .command_field_count = 3,
    .state_size = 4,
    .step = compute_step,
    .write_safe_setpoints = write_safe_setpoints,
};

const quorumloop_controller *quorumloop_get_controller(void) { return &CONTROLLER; }
