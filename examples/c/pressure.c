/* A PI controller that holds the pressure of a water main with a pump. Three sensors measure the pressure.
 *
 *   cc -O2 -ffp-contract=off -shared -fPIC -Iinclude examples/c/pressure.c -o libpressure.so
 */
#include "quorumloop.h"

#define COUNT_OF(array) (sizeof(array) / sizeof((array)[0]))

enum { PRESSURE, APPLIED_SPEED };
enum { SPEED };
enum { SPEED_MAX, PUMP_PRESSURE };

static const float PROPORTIONAL_GAIN = 0.2f; /* per bar */
static const float INTEGRAL_GAIN = 0.8f;     /* per bar and second */
static const uint16_t AGE_MAX = 25;

typedef struct {
    float integral;
} controller_state;

static float clamp_speed(float speed, float maximum) { return speed < 0.0f ? 0.0f : speed > maximum ? maximum : speed; }

static void step(void *state_bytes, const quorumloop_input *input, float *setpoints) {
    controller_state *state = state_bytes;
    if (input->is_state_lost || input->elapsed_periods > 1) {
        state->integral = input->values[APPLIED_SPEED]; /* Resume from what the pump is doing. */
    }
    /* A loop also has no command while its time is unknown, so a default target could exceed the operator's. */
    if (!input->command || input->ages[PRESSURE] > AGE_MAX) {
        state->integral = input->values[APPLIED_SPEED];
        return; /* Leave the safe value. */
    }
    float error_bar = input->command[0] - input->values[PRESSURE];
    float period_s = (float)input->period_ns * 1e-9f, speed_max = (float)input->parameters[SPEED_MAX];
    state->integral = clamp_speed(state->integral + INTEGRAL_GAIN * error_bar * period_s, speed_max);
    setpoints[SPEED] = clamp_speed(state->integral + PROPORTIONAL_GAIN * error_bar, speed_max);
}

typedef struct {
    double pressure_bar, full_speed_bar, noise_bar;
    uint64_t random_state;
} plant_state;

static void initialize_plant(void *state, uint32_t loop_id, uint64_t seed, double noise_scale) {
    *(plant_state *)state =
        (plant_state){.noise_bar = 0.01 * noise_scale, .random_state = seed << 32 ^ loop_id};
}

static void advance_plant(void *state, double elapsed_s, const float *applied) {
    const double time_constant_s = 0.25;
    plant_state *plant = state;
    double steady_bar = plant->full_speed_bar * applied[SPEED];
    plant->pressure_bar += (steady_bar - plant->pressure_bar) * elapsed_s / (time_constant_s + elapsed_s);
}

static void sample_plant(void *state, float *channels) {
    plant_state *plant = state;
    plant->random_state = plant->random_state * 6364136223846793005u + 1;
    double noise = (double)(plant->random_state >> 32) / 0x1p31 - 1.0;
    channels[PRESSURE] = (float)(plant->pressure_bar + plant->noise_bar * noise);
}

static void start_leak(void *state, size_t event_index) {
    (void)event_index;
    ((plant_state *)state)->full_speed_bar *= 0.625;
}

static const quorumloop_channel CHANNELS[] = {
    [PRESSURE] = {.name = "pressure", .unit = "bar"},
    [APPLIED_SPEED] = {.name = "applied_speed", .unit = "pu", .is_feedback = true, .feedback_setpoint = SPEED},
};
static const uint32_t SENSOR_CHANNELS[] = {PRESSURE};
static const uint32_t PUMP_CHANNELS[] = {PRESSURE, APPLIED_SPEED};
static const quorumloop_source SOURCES[] = {
    {"pump", PUMP_CHANNELS, COUNT_OF(PUMP_CHANNELS)},
    {"sensor_a", SENSOR_CHANNELS, COUNT_OF(SENSOR_CHANNELS)},
    {"sensor_b", SENSOR_CHANNELS, COUNT_OF(SENSOR_CHANNELS)},
};
static const quorumloop_setpoint SETPOINTS[] = {[SPEED] = {.name = "speed", .unit = "pu", .safe_value = 0.0f}};
static const quorumloop_command_field COMMAND_FIELDS[] = {{.name = "target_bar", .minimum = 1.0f, .maximum = 6.0f}};
static const quorumloop_parameter PARAMETERS[] = {
    [SPEED_MAX] = {"speed_max", "pu", 0.1, 1.0, 1.0},
    [PUMP_PRESSURE] = {"pump_pressure_bar", "bar", 2.0, 40.0, 8.0}, /* at full speed */
};
static const char *const EVENT_KINDS[] = {"leak"};

static const quorumloop_plant PLANT = {
    .state_size = sizeof(plant_state),
    .initialize = initialize_plant,
    .advance = advance_plant,
    .sample = sample_plant,
    .event_kinds = EVENT_KINDS,
    .event_kind_count = COUNT_OF(EVENT_KINDS),
    .start_event = start_leak,
};

static const quorumloop_controller CONTROLLER = {
    .abi_version = QUORUMLOOP_ABI_VERSION,
    .version = 1,
    .name = "pressure",
    .channels = CHANNELS,
    .channel_count = COUNT_OF(CHANNELS),
    .sources = SOURCES,
    .source_count = COUNT_OF(SOURCES),
    .setpoints = SETPOINTS,
    .setpoint_count = COUNT_OF(SETPOINTS),
    .command_fields = COMMAND_FIELDS,
    .command_field_count = COUNT_OF(COMMAND_FIELDS),
    .state_size = sizeof(controller_state),
    .step = step,
    .plant = &PLANT,
};

const quorumloop_controller *quorumloop_get_controller(void) { return &CONTROLLER; }

const quorumloop_parameter *quorumloop_get_parameters(size_t *count) {
    *count = COUNT_OF(PARAMETERS);
    return PARAMETERS;
}

/* A target must leave a quarter of the pump's pressure for a leak. */
const char *quorumloop_apply_parameters(const double *parameters, int64_t period_ns, const quorumloop_limits *limits) {
    (void)period_ns;
    quorumloop_range *target_bar = &limits->command_ranges[0];
    target_bar->maximum = (float)(0.75 * parameters[PUMP_PRESSURE] * parameters[SPEED_MAX]);
    return target_bar->maximum < target_bar->minimum ? "pump_pressure_bar times speed_max is too low for 1 bar" : NULL;
}

void quorumloop_set_plant_parameters(void *state, const double *parameters) {
    ((plant_state *)state)->full_speed_bar = parameters[PUMP_PRESSURE];
}
