/* The C interface of a quorumloop controller. See docs/controllers.md.
 *
 * A shared library exports quorumloop_get_controller(). Replicas call step() from several threads at once, for several
 * candidate inputs, and discard all results but one. So step() must depend only on its arguments and on constants: no
 * global or static variable, no clock, no I/O. Compile with -ffp-contract=off and without -ffast-math. The float and
 * double functions of math.h are bound to implementations that give the same bits on every host.
 */
#ifndef QUORUMLOOP_H
#define QUORUMLOOP_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define QUORUMLOOP_ABI_VERSION 1

/* The age of a channel with no valid reading since the state was created or lost, or none for this many periods. */
#define QUORUMLOOP_AGE_UNKNOWN UINT16_MAX

/* All strings are UTF-8. A unit may be NULL. */
typedef struct {
    const char *name;
    const char *unit;
    /* If set, the channel reports the value that the actuator applied or held for setpoint `feedback_setpoint`. */
    bool is_feedback;
    uint32_t feedback_setpoint;
} quorumloop_channel;

/* A device that sends one frame per period. A channel with several sources gets the median of their valid readings. */
typedef struct {
    const char *name;
    const uint32_t *channel_indexes;
    size_t channel_count; /* 1 to 60 */
} quorumloop_source;

typedef struct {
    const char *name;
    const char *unit;
    float safe_value;
} quorumloop_setpoint;

typedef struct {
    const char *name;
    float minimum;
    float maximum;
} quorumloop_command_field;

/* The agreed input of one step. Its pointers are valid during that step only. */
typedef struct {
    int64_t period;
    int64_t period_ns;
    uint32_t loop_id;
    /* Periods since the previous step, at least 1. Periods can be skipped, so a timer adds this count. */
    uint32_t elapsed_periods;
    /* Set after a cold start, and after the replicas lost recent steps: the state is the initial one or an old one. */
    bool is_state_lost;
    /* Per channel, the last valid reading (finite; 0 if there was none) and its age in periods. */
    const float *values;
    const uint16_t *ages;
    /* One value per command field, or NULL if no operator command is in force. */
    const float *command;
} quorumloop_input;

/* A model of the controlled system, which only the testbed and check-controller use. Each loop has its own state. */
typedef struct {
    size_t state_size; /* at most 16 MiB */
    /* `state` is zeroed and aligned to 64 bytes. `noise_scale` is 1 for nominal sensor noise. */
    void (*initialize)(void *state, uint32_t loop_id, uint64_t seed, double noise_scale);
    /* After a pause, `elapsed_s` can be many seconds. `applied` has one value per setpoint. */
    void (*advance)(void *state, double elapsed_s, const float *applied);
    /* Writes one reading per channel; the caller overwrites the feedback channels. */
    void (*sample)(void *state, float *channels);
    /* Optional: the event kinds that a scenario can start, and the function that gets the index of one. */
    const char *const *event_kinds;
    size_t event_kind_count;
    void (*start_event)(void *state, size_t event_index);
} quorumloop_plant;

typedef struct {
    uint32_t abi_version; /* QUORUMLOOP_ABI_VERSION */
    uint32_t version;
    const char *name;
    /* Replicas refuse each other if this or a trial run differs. With 0, a hash of the library file is used
     * instead; set it only if replicas run different builds of the same controller. */
    uint64_t parameter_hash;

    const quorumloop_channel *channels;
    size_t channel_count;
    const quorumloop_source *sources;
    size_t source_count; /* 1 to 4 */
    const quorumloop_setpoint *setpoints;
    size_t setpoint_count; /* 1 to 32 */
    const quorumloop_command_field *command_fields;
    size_t command_field_count; /* 0 to 8 */

    /* The state is copied and compared byte by byte: it must hold no pointer, no NaN and no uninitialised padding.
     * Functions get it aligned to 64 bytes. Its size plus 6 bytes per channel is at most 16384. */
    size_t state_size;
    /* Optional. `state` is zeroed. */
    void (*initialize_state)(void *state, uint32_t loop_id);
    /* `setpoints` start at their safe values. A non-finite setpoint makes the period a miss. */
    void (*step)(void *state, const quorumloop_input *input, float *setpoints);
    /* Optional. Replaces the setpoints last applied or held with those to hold in a missed period. */
    void (*write_safe_setpoints)(float *held);

    /* Optional. Without a plant, the testbed feeds each channel uniform noise between -1 and 1. */
    const quorumloop_plant *plant;
} quorumloop_controller;

/* Returns a description that stays valid and unchanged while the library is loaded. */
__attribute__((visibility("default"))) const quorumloop_controller *quorumloop_get_controller(void);

/* A library may also define any of the following functions. Like step(), they depend only on their arguments. */

/* Narrows the readings that a working sensor can give, which start as -FLT_MAX and FLT_MAX and must stay finite. Any
 * other reading is invalid, like NaN: the channel keeps its last valid value and ages. */
__attribute__((visibility("default"))) void quorumloop_get_plausible_range(uint32_t channel_index, float *minimum,
                                                                           float *maximum);

/* Returns false for a channel that is only recorded, so that its age does not count as stale input. */
__attribute__((visibility("default"))) bool quorumloop_is_channel_used(uint32_t channel_index);

/* Returns how old a used channel's last valid reading may be before the alarm `stale_input`. The default is 1000. */
__attribute__((visibility("default"))) uint32_t quorumloop_get_age_limit_ms(uint32_t channel_index);

/* Returns true for command values, such as a trip, that never expire: only a later command ends them. */
__attribute__((visibility("default"))) bool quorumloop_is_latching_command(const float *values);

/* Something that an operator must know about a loop. It holds while the byte at `state_offset` in the state has `value`. */
typedef struct {
    const char *name;  /* such as "tripped" */
    const char *cause; /* such as "battery alarm" */
    /* The severity of the alert is critical if this is set, and otherwise warning. */
    bool is_critical;
    size_t state_offset;
    uint8_t value;
} quorumloop_condition;

/* Returns the conditions that `status`, the metrics and the alerts show, and writes their number, at most 64. */
__attribute__((visibility("default"))) const quorumloop_condition *quorumloop_get_conditions(size_t *count);

#define QUORUMLOOP_VERSION_UNKNOWN UINT32_MAX

/* A loop's state as another build or version of the controller stored it, or as it was stored under another period. */
typedef struct {
    uint32_t loop_id;
    /* QUORUMLOOP_VERSION_UNKNOWN in files of quorumloop 0.1.0. */
    uint32_t version;
    int64_t stored_period_ns;
    int64_t period_ns;
    /* Of any alignment. */
    const void *bytes;
    size_t size;
} quorumloop_stored_state;

/* Converts `stored` into `state`, which starts as the initial state, and returns true. Otherwise a replica that has
 * such a state refuses to start until the operator has decided what to keep. */
__attribute__((visibility("default"))) bool quorumloop_convert_state(void *state,
                                                                     const quorumloop_stored_state *stored);

#ifdef __cplusplus
}
#endif

#endif
