/* A controller whose step fails on certain readings. The plant of loop N sends such a reading while the file `fault.N`
 * names a defect, and removes the file after one period if that is `nan`. */
#include "quorumloop.h"
#include <math.h>
#include <stdio.h>
#include <string.h>

enum { NAN_READING = -1, CRASH_READING = -2, HANG_READING = -3 };

static void step(void *state, const quorumloop_input *input, float *setpoints) {
    double *phase = state;
    volatile float reading = input->values[0];
    if (reading == CRASH_READING) {
        volatile int *volatile address = NULL;
        *address = 1;
    }
    while (reading == HANG_READING) {
    }
    /* The sum keeps the last bit of every result, in which math libraries differ. */
    double sum = 0.0;
    for (int index = 0; index < 200; index++) {
        sum += ldexp(fmod(sin(*phase + index), 0x1p-40) + fmod(exp(*phase + index * 0.01), 0x1p-40), 40);
    }
    *phase = fmod(sum, 1.0);
    setpoints[0] = reading == NAN_READING ? NAN : (float)*phase;
}

static void initialize_plant(void *state, uint32_t loop_id, uint64_t seed, double noise_scale) {
    *(uint32_t *)state = loop_id;
}

static void advance_plant(void *state, double elapsed_s, const float *applied) {}

static void sample_plant(void *state, float *channels) {
    char path[32], defect[8] = "";
    snprintf(path, sizeof path, "fault.%u", *(uint32_t *)state);
    FILE *file = fopen(path, "r");
    if (file) {
        fread(defect, 1, sizeof defect - 1, file);
        fclose(file);
    }
    channels[0] = !strcmp(defect, "crash") ? CRASH_READING : !strcmp(defect, "hang") ? HANG_READING : 1;
    if (!strcmp(defect, "nan")) {
        channels[0] = NAN_READING;
        remove(path);
    }
}

static const quorumloop_controller CONTROLLER = {
    .abi_version = QUORUMLOOP_ABI_VERSION,
    .version = 1,
    .name = "defective",
    .channels = &(quorumloop_channel){.name = "reading"},
    .channel_count = 1,
    .sources = &(quorumloop_source){"sensor", &(uint32_t){0}, 1},
    .source_count = 1,
    .setpoints = &(quorumloop_setpoint){.name = "phase"},
    .setpoint_count = 1,
    .state_size = sizeof(double),
    .step = step,
    .plant = &(quorumloop_plant){sizeof(uint32_t), initialize_plant, advance_plant, sample_plant},
};

const quorumloop_controller *quorumloop_get_controller(void) { return &CONTROLLER; }
