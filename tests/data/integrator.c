/* A controller for tests of `set`, `deploy` and `rollback`. Its setpoints show its state, its version and its command.
 *
 * VERSION 2 has a larger state and another order of its fields. CONVERSION: 0 has none, 1 converts both versions, 2 crashes,
 * and 3 crashes unless the state is the initial one. */
#include <quorumloop.h>
#include <string.h>

#ifndef VERSION
#define VERSION 1
#endif
#ifndef CONVERSION
#define CONVERSION 0
#endif
#ifndef SAFE_VALUE
#define SAFE_VALUE 0
#endif
#ifndef PADDING_SIZE
#define PADDING_SIZE 8
#endif
#ifndef LATCHING_TARGET
#define LATCHING_TARGET 99
#endif
#ifndef DEFAULT_GAIN
#define DEFAULT_GAIN 1
#endif
#ifndef FIELD_NAME
#define FIELD_NAME "target"
#endif

typedef struct {
    double integral;
} first_state;

typedef struct {
    uint8_t padding[PADDING_SIZE];
    double integral;
} second_state;

#if VERSION == 1
typedef first_state controller_state;
#else
typedef second_state controller_state;
#endif

enum { GAIN, LIMIT };

static void execute_step(void *bytes, const quorumloop_input *input, float *setpoints) {
    controller_state *state = bytes;
#ifdef KEEPS_GAIN
    static double gain;
    gain = gain == 0 ? input->parameters[GAIN] : gain;
#else
    double gain = input->parameters[GAIN];
#endif
    state->integral += gain * input->elapsed_periods;
    setpoints[0] = (float)state->integral;
    setpoints[1] = VERSION;
    setpoints[2] = input->command ? input->command[0] : -1;
}

const quorumloop_parameter *quorumloop_get_parameters(size_t *count) {
    static const quorumloop_parameter parameters[] = {{"gain", NULL, 1, 100, DEFAULT_GAIN}, {"limit", "kW", 1, 1000, 100}};
    *count = 2;
    return parameters;
}

const char *quorumloop_apply_parameters(const double *parameters, int64_t period_ns, const quorumloop_limits *limits) {
    (void)period_ns;
    limits->command_ranges[0].maximum = (float)parameters[LIMIT];
    return parameters[GAIN] <= parameters[LIMIT] ? NULL : "gain must not exceed limit";
}

bool quorumloop_is_latching_command(const float *values) {
    return values[0] == LATCHING_TARGET;
}

#ifdef SCALES_INTEGRAL
void quorumloop_adapt_state(void *bytes, const double *former_parameters, const double *parameters) {
    ((controller_state *)bytes)->integral *= parameters[GAIN] / former_parameters[GAIN];
}
#endif

#if CONVERSION
bool quorumloop_convert_state(void *bytes, const quorumloop_stored_state *stored) {
    if (CONVERSION == 2) {
        __builtin_trap();
    }
    size_t offset = stored->version == 1 ? 0 : offsetof(second_state, integral);
    memcpy(&((controller_state *)bytes)->integral, (const char *)stored->bytes + offset, sizeof(double));
    if (CONVERSION == 3 && ((controller_state *)bytes)->integral != 0) {
        __builtin_trap();
    }
    return true;
}
#endif

const quorumloop_controller *quorumloop_get_controller(void) {
    static const quorumloop_channel channels[] = {{"input", NULL, false, 0}};
    static const uint32_t channel_indexes[] = {0};
    static const quorumloop_source sources[] = {{"meter", channel_indexes, 1}};
    static const quorumloop_setpoint setpoints[] = {{"integral", NULL, SAFE_VALUE}, {"version", NULL, 0}, {"target", NULL, 0}};
    static const quorumloop_command_field fields[] = {{FIELD_NAME, 0, 100}};
    static const quorumloop_controller controller = {
        .abi_version = QUORUMLOOP_ABI_VERSION,
        .version = VERSION,
        .name = "integrator",
        .channels = channels,
        .channel_count = 1,
        .sources = sources,
        .source_count = 1,
        .setpoints = setpoints,
        .setpoint_count = 3,
        .command_fields = fields,
        .command_field_count = 1,
        .state_size = sizeof(controller_state),
        .step = execute_step,
    };
    return &controller;
}
