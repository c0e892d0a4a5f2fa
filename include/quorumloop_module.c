/* Links with a controller for quorumloop.h, and makes it a WebAssembly module. `quorumloop build-controller` adds this file.
 * The Rust module quorumloop_controller_api::module_abi specifies the functions, the exchange and the declaration.
 */
#include <float.h>
#include <math.h>
#include <stdlib.h>
#include <string.h>

#include "quorumloop.h"

#pragma weak quorumloop_adapt_state
#pragma weak quorumloop_apply_parameters
#pragma weak quorumloop_convert_state
#pragma weak quorumloop_get_age_limit_ms
#pragma weak quorumloop_get_conditions
#pragma weak quorumloop_get_indicators
#pragma weak quorumloop_get_parameters
#pragma weak quorumloop_get_value_names
#pragma weak quorumloop_get_plausible_range
#pragma weak quorumloop_get_trip_range
#pragma weak quorumloop_is_channel_used
#pragma weak quorumloop_is_latching_command
#pragma weak quorumloop_prepare_module
#pragma weak quorumloop_set_plant_parameters
#pragma weak quorumloop_write_trip_setpoints
#pragma weak quorumloop_write_unknown_state_setpoints

enum {
    LOCATE_EXCHANGE,
    INITIALIZE,
    DESCRIBE,
    INITIAL_STATE,
    DEMONSTRATION_STATE,
    STEP,
    SAFE_SETPOINTS,
    IS_LATCHING_COMMAND,
    CONVERT_STATE,
    APPLY_PARAMETERS,
    CREATE_PLANT,
    SET_PLANT_PARAMETERS,
    ADVANCE_PLANT,
    SAMPLE_PLANT,
    START_EVENT,
    ADAPT_STATE,
    PREPARE_MODULE,
};

typedef struct {
    int64_t period, period_ns, stored_period_ns;
    uint64_t seed;
    double noise_scale, elapsed_s;
    uint32_t loop_id, elapsed_periods, argument, data_size, message_size;
    uint8_t channel_count, setpoint_count, command_field_count, parameter_count;
    bool has_command, has_had_command, is_state_lost, is_gap_unknown, is_operator_tripped;
    uint8_t reserved[51];
    float setpoints[32];
    float command[8];
    uint16_t ages[240];
    float values[240];
    double parameters[128];
    _Alignas(64) uint8_t state[16384];
    quorumloop_range command_ranges[8];
    quorumloop_range plausible_ranges[240];
    uint32_t age_limits_ms[240];
    char message[1024];
    uint8_t data[65536];
} exchange_buffer;

_Static_assert(offsetof(exchange_buffer, state) == 2752 && sizeof(exchange_buffer) == 88640, "the layout is the node's");

static exchange_buffer exchange;
static const quorumloop_controller *controller;
static void *plant_state;

static void append_message(const char *text) {
    while (*text && exchange.message_size < sizeof exchange.message) exchange.message[exchange.message_size++] = *text++;
}

static void require_condition(bool condition, const char *message) {
    if (condition) return;
    append_message(message);
    __builtin_trap();
}

/* These replace the C library's functions, which would import a console or a process. */
_Noreturn void __assert_fail(const char *expression, const char *file, int line, const char *function) {
    char digits[12] = {0}, *first_digit = digits + sizeof digits - 1;
    for (; line > 0; line /= 10) *--first_digit = (char)('0' + line % 10);
    const char *parts[] = {file, ":", first_digit, ": ", function, ": assertion failed: ", expression};
    for (size_t index = 0; index < sizeof parts / sizeof *parts; index++) append_message(parts[index]);
    __builtin_trap();
}

_Noreturn void _Exit(int status) {
    append_message(status ? "a call of exit with a failure status" : "a call of exit");
    __builtin_trap();
}

/* The declaration is in the postcard format. */
static void write_bytes(const void *bytes, size_t size) {
    require_condition(size <= sizeof exchange.data - exchange.data_size, "the declaration must have at most 64 KiB");
    memcpy(exchange.data + exchange.data_size, bytes, size);
    exchange.data_size += size;
}

static void write_byte(uint8_t byte) { write_bytes(&byte, 1); }

static void write_number(uint32_t number) {
    for (; number >= 0x80; number >>= 7) write_byte((uint8_t)(number | 0x80));
    write_byte((uint8_t)number);
}

static void write_string(const char *text) {
    size_t size = text ? strlen(text) : 0;
    write_number(size);
    write_bytes(text, size);
}

static void write_range(float minimum, float maximum) { write_bytes(&(quorumloop_range){minimum, maximum}, 8); }

/* Writes `count`, and runs the next statement for each `index` below it. The address 0 is readable in a module. */
#define WRITE_EACH(array, count)                                                      \
    require_condition((array) || !(count), #array " is NULL, but its count is not 0"); \
    write_number(count);                                                              \
    for (size_t index = 0; index < (count); index++)

static void write_description(void) {
    write_string(controller->name);
    write_number(controller->version);
    WRITE_EACH(controller->channels, controller->channel_count) {
        const quorumloop_channel *channel = &controller->channels[index];
        write_string(channel->name);
        write_string(channel->unit);
        write_byte(channel->is_feedback);
        if (channel->is_feedback) write_number(channel->feedback_setpoint);
    }
    WRITE_EACH(controller->sources, controller->source_count) {
        const quorumloop_source *source = &controller->sources[index];
        write_string(source->name);
        WRITE_EACH(source->channel_indexes, source->channel_count) write_number(source->channel_indexes[index]);
    }
    WRITE_EACH(controller->setpoints, controller->setpoint_count) {
        write_string(controller->setpoints[index].name);
        write_string(controller->setpoints[index].unit);
        write_bytes(&controller->setpoints[index].safe_value, sizeof(float));
    }
    WRITE_EACH(controller->command_fields, controller->command_field_count) {
        write_string(controller->command_fields[index].name);
        write_range(controller->command_fields[index].minimum, controller->command_fields[index].maximum);
    }
}

static void write_optional_setpoints(void (*write_setpoints)(float *)) {
    write_byte(write_setpoints != NULL);
    if (!write_setpoints) return;
    size_t count = controller->setpoint_count;
    require_condition(count <= 32, "setpoint_count must be at most 32");
    for (size_t index = 0; index < count; index++) exchange.setpoints[index] = controller->setpoints[index].safe_value;
    write_setpoints(exchange.setpoints);
    write_number(count);
    write_bytes(exchange.setpoints, count * sizeof(float));
}

static void write_declaration(void) {
    write_description();
    write_number(controller->state_size);
    WRITE_EACH(controller->channels, controller->channel_count) {
        float minimum = -FLT_MAX, maximum = FLT_MAX;
        if (quorumloop_get_plausible_range) quorumloop_get_plausible_range(index, &minimum, &maximum);
        write_range(minimum, maximum);
        write_byte(!quorumloop_is_channel_used || quorumloop_is_channel_used(index));
        write_number(quorumloop_get_age_limit_ms ? quorumloop_get_age_limit_ms(index) : 1000);
    }
    WRITE_EACH(controller->setpoints, controller->setpoint_count) {
        write_byte(quorumloop_get_trip_range != NULL);
        if (!quorumloop_get_trip_range) continue;
        float minimum = INFINITY, maximum = -INFINITY;
        quorumloop_get_trip_range(index, &minimum, &maximum);
        write_range(minimum, maximum);
    }
    write_number(0); /* integer fields */
    write_optional_setpoints(quorumloop_write_trip_setpoints);
    write_optional_setpoints(quorumloop_write_unknown_state_setpoints);
    write_number(0); /* typical readings */
    size_t condition_count = 0, parameter_count = 0;
    const quorumloop_condition *conditions = quorumloop_get_conditions ? quorumloop_get_conditions(&condition_count) : NULL;
    WRITE_EACH(conditions, condition_count) {
        write_string(conditions[index].name);
        write_string(conditions[index].cause);
        write_byte(conditions[index].is_critical);
        write_number(conditions[index].state_offset);
        write_byte(conditions[index].value);
    }
    const quorumloop_parameter *parameters = quorumloop_get_parameters ? quorumloop_get_parameters(&parameter_count) : NULL;
    WRITE_EACH(parameters, parameter_count) {
        const quorumloop_parameter *parameter = &parameters[index];
        write_string(parameter->name);
        write_string(parameter->unit);
        write_bytes((double[]){parameter->minimum, parameter->maximum, parameter->default_value}, 3 * sizeof(double));
    }
    const quorumloop_plant *plant = controller->plant;
    write_byte(plant != NULL);
    if (plant) {
        require_condition(plant->initialize && plant->advance && plant->sample, "plant.initialize, advance or sample is NULL");
        require_condition(plant->start_event || !plant->event_kind_count, "plant.start_event is NULL, but there are event kinds");
        WRITE_EACH(plant->event_kinds, plant->event_kind_count) write_string(plant->event_kinds[index]);
    }
}

static void write_indicators(void) {
    size_t indicator_count = 0;
    const quorumloop_indicator *indicators = quorumloop_get_indicators ? quorumloop_get_indicators(&indicator_count) : NULL;
    WRITE_EACH(indicators, indicator_count) {
        const quorumloop_indicator *indicator = &indicators[index];
        require_condition(indicator->kind <= QUORUMLOOP_RECONNECTION_TIMER, "the kind of an indicator is unknown");
        write_number(indicator->kind);
        write_number(indicator->index);
        if (indicator->kind >= QUORUMLOOP_STATE) write_string(indicator->name);
        if (indicator->kind == QUORUMLOOP_STATE) write_bytes(&indicator->value, sizeof(float));
    }
}

static void write_value_names(void) {
    size_t count = 0;
    const quorumloop_value_name *names = quorumloop_get_value_names ? quorumloop_get_value_names(&count) : NULL;
    WRITE_EACH(names, count) {
        write_string(names[index].signal);
        write_bytes(&names[index].value, sizeof(float));
        write_string(names[index].name);
    }
}

static void initialize_module(void) {
    extern void __wasm_call_ctors(void);
    __wasm_call_ctors();
    controller = quorumloop_get_controller();
    require_condition(controller, "quorumloop_get_controller returned NULL");
    require_condition(controller->abi_version == QUORUMLOOP_ABI_VERSION, "abi_version is not QUORUMLOOP_ABI_VERSION");
    require_condition(controller->step, "step is NULL");
}

static void execute_step(void) {
    quorumloop_input input = {
        .period = exchange.period,
        .period_ns = exchange.period_ns,
        .loop_id = exchange.loop_id,
        .elapsed_periods = exchange.elapsed_periods,
        .is_state_lost = exchange.is_state_lost,
        .values = exchange.values,
        .ages = exchange.ages,
        .command = exchange.has_command ? exchange.command : NULL,
        .parameters = exchange.parameters,
        .is_gap_unknown = exchange.is_gap_unknown,
        .is_operator_tripped = exchange.is_operator_tripped,
    };
    controller->step(exchange.state, &input, exchange.setpoints);
}

static bool convert_state(void) {
    quorumloop_stored_state stored = {
        exchange.loop_id, exchange.argument, exchange.stored_period_ns, exchange.period_ns, exchange.data, exchange.data_size,
    };
    return quorumloop_convert_state && quorumloop_convert_state(exchange.state, &stored);
}

static bool apply_parameters(void) {
    if (!quorumloop_apply_parameters) return true;
    quorumloop_limits limits = {exchange.command_ranges, exchange.plausible_ranges, exchange.age_limits_ms};
    const char *message = quorumloop_apply_parameters(exchange.parameters, exchange.period_ns, &limits);
    if (message) append_message(message);
    return !message;
}

static void create_plant(void) {
    size_t size = controller->plant->state_size;
    plant_state = size < (16 << 20) ? aligned_alloc(64, size / 64 * 64 + 64) : NULL;
    require_condition(plant_state, "plant.state_size exceeds the memory of a module");
    controller->plant->initialize(memset(plant_state, 0, size), exchange.loop_id, exchange.seed, exchange.noise_scale);
}

__attribute__((export_name("quorumloop_call_v1"))) uint32_t quorumloop_call_v1(uint32_t function) {
    switch (function) {
    case LOCATE_EXCHANGE: return (uintptr_t)&exchange;
    case INITIALIZE: initialize_module(); break;
    case DESCRIBE:
        write_declaration();
        write_value_names();
        write_indicators();
        write_number(quorumloop_adapt_state != NULL);
        write_number(quorumloop_prepare_module != NULL);
        return exchange.data_size;
    case INITIAL_STATE:
    case DEMONSTRATION_STATE:
        if (controller->initialize_state) controller->initialize_state(exchange.state, exchange.loop_id);
        break;
    case STEP: execute_step(); break;
    case SAFE_SETPOINTS:
        if (controller->write_safe_setpoints) controller->write_safe_setpoints(exchange.setpoints);
        else memcpy(exchange.setpoints, exchange.values, sizeof exchange.setpoints);
        break;
    case IS_LATCHING_COMMAND: return quorumloop_is_latching_command && quorumloop_is_latching_command(exchange.command);
    case CONVERT_STATE: return convert_state();
    case ADAPT_STATE:
        if (quorumloop_adapt_state) quorumloop_adapt_state(exchange.state, (const double *)exchange.data, exchange.parameters);
        break;
    case PREPARE_MODULE:
        if (quorumloop_prepare_module) quorumloop_prepare_module(exchange.period_ns);
        break;
    case APPLY_PARAMETERS: return apply_parameters();
    case CREATE_PLANT: create_plant(); break;
    case SET_PLANT_PARAMETERS:
        if (quorumloop_set_plant_parameters) quorumloop_set_plant_parameters(plant_state, exchange.parameters);
        break;
    case ADVANCE_PLANT: controller->plant->advance(plant_state, exchange.elapsed_s, exchange.setpoints); break;
    case SAMPLE_PLANT: controller->plant->sample(plant_state, exchange.values); break;
    case START_EVENT: controller->plant->start_event(plant_state, exchange.argument); break;
    }
    return 0;
}
