//! A loaded C library is independent of its file, of the processor model and of other libraries.

use quorumloop_controller::*;

use crate::c_library::{EXAMPLE, STEP_START, compile_source, create_loop, load_library, load_source};

pub fn create_source(declarations: &str, statements: &str) -> String {
    format!(
        "#define _DEFAULT_SOURCE\n#include <math.h>\n{declarations}\n{}",
        EXAMPLE.replace(STEP_START, &format!("{statements} {STEP_START}"))
    )
}

#[test]
fn overwriting_or_truncating_the_file_does_not_change_a_loaded_library() {
    let [directory, other_directory] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let path = compile_source(&create_source("", "setpoints[0] = 0.25f; return;"), directory.path(), &[]);
    let other_path = compile_source(&create_source("", "setpoints[0] = 0.75f; return;"), other_directory.path(), &[]);
    let mut closed_loop = create_loop(&load_library(&path).unwrap());
    std::fs::write(&path, []).unwrap();
    assert_eq!(closed_loop.execute_step(), Ok(vec![0.25]));
    std::fs::write(&path, std::fs::read(other_path).unwrap()).unwrap();
    assert_eq!(closed_loop.execute_step(), Ok(vec![0.25]));
    assert_eq!(create_loop(&load_library(&path).unwrap()).execute_step(), Ok(vec![0.75]));
}

/// The state holds the results as doubles, because rounding to a setpoint would hide a difference in the last bit.
#[test]
fn math_functions_give_the_pinned_results_in_steps_and_initializers() {
    let declarations = "static double TABLE[2000]; static volatile double scale = 0.37;
        static double (*volatile power)(double, double) = pow;
        __attribute__((constructor)) static void fill(void) { for (int i = 0; i < 2000; i++) TABLE[i] = exp(i * scale / 9); }";
    let statements = "double x = input->period * scale, *results = state_bytes;
        results[0] = sin(x); results[1] = cos(x); results[2] = TABLE[input->period]; results[3] = power(x, 1.3);
        results[4] = expf(x / 50); results[5] = floor(sqrt(x)); return;";
    let source = create_source(declarations, statements).replace("sizeof(controller_state)", "48");
    for link_arguments in [&[][..], &["-lm", "-D_GNU_SOURCE", "-fno-plt", "-s"]] {
        let directory = tempfile::tempdir().unwrap();
        let registration = load_library(&compile_source(&source, directory.path(), link_arguments)).unwrap();
        let mut closed_loop = create_loop(&registration);
        for period in 0..2000 {
            closed_loop.run_period().unwrap();
            let x = f64::from(period) * 0.37;
            let float_result = libm::expf((x / 50.0) as f32).into();
            let expected =
                [math::sin(x), math::cos(x), math::exp(x / 9.0), math::pow(x, 1.3), float_result, x.sqrt().floor()];
            let expected = expected.map(f64::to_ne_bytes);
            assert!(closed_loop.state.windows(48).any(|bytes| bytes == expected.as_flattened()), "period={period}");
        }
    }
}

#[test]
fn a_library_keeps_its_own_math_function() {
    let declarations = "__attribute__((noipa)) double sin(double x) { return 0.5; }";
    let registration = load_source(&create_source(declarations, "setpoints[0] = sin(input->values[0]); return;"));
    assert_eq!(create_loop(&registration.unwrap()).execute_step(), Ok(vec![0.5]));
}

#[test]
fn code_that_can_differ_between_hosts_is_refused() {
    let dispatch = "static float get_one(void) { return 1; } static void *select_code(void) { return get_one; }
        static float get_gain(void) __attribute__((ifunc(\"select_code\")));";
    for (declarations, statements, link_arguments, expected) in [
        ("", "setpoints[0] = sinl(input->values[0]);", &[][..], "it calls sinl"),
        (
            "double __exp_finite(double);",
            "setpoints[0] = __exp_finite(input->values[0]);",
            &[],
            "it calls __exp_finite",
        ),
        (dispatch, "setpoints[0] = get_gain();", &[], "selects code by processor model"),
        ("", "", &["-Wl,--no-as-needed", "-lresolv"], "it depends on libresolv"),
    ] {
        let directory = tempfile::tempdir().unwrap();
        let path = compile_source(&create_source(declarations, statements), directory.path(), link_arguments);
        let error = load_library(&path).unwrap_err();
        assert!(error.reason.contains(expected), "{error}");
    }
}

#[test]
fn remquo_and_nexttoward_are_available() {
    let statements =
        "volatile float x = 7; int first, second; float sum = remquo(x, 2, &first) + remquof(x, 3, &second);
        setpoints[0] = sum + 10 * first + 100 * second + (nexttowardf(x, 8) > x) + (nexttoward(x, 8) > x); return;";
    let registration = load_source(&create_source("", statements)).unwrap();
    assert_eq!(create_loop(&registration).execute_step(), Ok(vec![242.0]));
}

#[cfg(target_arch = "x86_64")]
#[test]
fn instructions_that_depend_on_the_processor_are_refused_in_a_stripped_library() {
    for (statements, expected) in [
        ("setpoints[0] = __builtin_cpu_supports(\"fma\");", "cpuid"),
        ("setpoints[0] = input->values[0] * 0.1L;", "long double"),
        ("setpoints[0] = _mm_rcp_ss(_mm_set_ss(input->values[0]))[0];", "rcpss"),
    ] {
        let (directory, source) = (tempfile::tempdir().unwrap(), create_source("#include <xmmintrin.h>", statements));
        let error = load_library(&compile_source(&source, directory.path(), &["-s"])).unwrap_err();
        assert!(error.reason.contains(expected), "{error}");
    }
}

#[cfg(target_arch = "x86_64")]
#[test]
fn the_random_device_of_a_static_cpp_runtime_is_no_reason_for_a_refusal() {
    let function = r#"void _ZNSt13random_device7_M_initEv(void) { __asm__("cpuid" ::: "eax", "ebx", "ecx", "edx"); }"#;
    assert!(load_source(&create_source(function, "")).is_ok());
}

#[cfg(target_arch = "x86_64")]
#[test]
fn a_rounding_mode_ends_with_the_step_that_set_it() {
    let statements = "volatile float one = 1; *(volatile float *)setpoints = one / 3;
        _MM_SET_ROUNDING_MODE(_MM_ROUND_DOWN); return;";
    let mut closed_loop = create_loop(&load_source(&create_source("#include <xmmintrin.h>", statements)).unwrap());
    assert_eq!([(); 2].map(|()| closed_loop.execute_step().unwrap()[0]), [1.0 / 3.0; 2]);
}

/// GCC gives such a symbol to the inline variables of C++.
#[test]
fn two_libraries_share_no_unique_symbol() {
    let load_version = |limit: f32| {
        let declarations = format!("volatile float LIMIT = {limit}; __asm__(\".type LIMIT, %gnu_unique_object\");");
        create_loop(&load_source(&create_source(&declarations, "setpoints[0] = LIMIT; return;")).unwrap())
    };
    let closed_loops = [0.25, 0.75].map(load_version);
    assert_eq!(closed_loops.map(|mut it| it.execute_step()), [Ok(vec![0.25]), Ok(vec![0.75])]);
}
