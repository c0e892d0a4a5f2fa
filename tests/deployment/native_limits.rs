//! What a node cannot see in a native controller. A module has neither weakness.

use crate::programs::SOURCE;
use crate::{Site, wait_until};

const GAIN_LINE: &str = "double gain = input->parameters[GAIN];";

impl Site {
    fn start_library(source: &str, parameters: &str) -> Self {
        let mut site = Self::new(2);
        site.compile_library("first", source);
        site.edit_configuration("\"inverter\"", "'integrator'\ncontroller_library = 'libfirst.so'");
        site.set_parameters(parameters);
        site.start_nodes();
        site
    }

    /// Returns the growth of the integral per period, once the loop runs with `target`.
    fn measure_gain(&self, loop_id: u32, target: f64) -> f64 {
        let (former_count, mut gain) = (self.list_integrator_outputs(loop_id).len(), None);
        wait_until("two outputs with the target", || {
            if let [.., before, last] = self.list_integrator_outputs(loop_id)[former_count..]
                && (before.target, before.epoch, before.period + 1) == (target, last.epoch, last.period)
            {
                gain = Some(last.integral - before.integral);
            }
            gain.is_some()
        });
        gain.unwrap()
    }
}

#[test]
#[should_panic(expected = "the loop has the table of former parameters")]
fn known_issue_a_native_table_on_a_rare_branch_follows_the_parameters() {
    let lines = "static double table;
        bool is_rare = input->command && input->command[0] == 77.125f;
        table = is_rare && table == 0 ? input->parameters[GAIN] : table;
        double gain = is_rare ? table : input->parameters[GAIN];";
    let site = Site::start_library(&SOURCE.replace(GAIN_LINE, lines), "gain = 2");
    site.run_command("dispatch --all target=77.125", 0);
    assert_eq!(site.measure_gain(1, 77.125), 2.0);
    site.run_command("set --loop 1 gain=7", 0);
    assert_eq!(site.measure_gain(1, 77.125), 7.0, "the loop has the table of former parameters");
}

#[test]
#[should_panic(expected = "another control law has taken over the stored state")]
fn known_issue_a_changed_native_law_under_its_former_version_gets_no_stored_state() {
    let source = SOURCE.replace(".version = VERSION,", ".version = VERSION, .parameter_hash = 1,");
    // Only the former law gives the integral a fraction.
    let former_line = format!("state->integral += state->integral == 0 ? 0.5 : 0; {GAIN_LINE}");
    let mut site = Site::start_library(&source.replace(GAIN_LINE, &former_line), "");
    site.run_command("dispatch --all target=50", 0);
    site.stop_sites();
    site.compile_library("first", &source.replace(GAIN_LINE, "double gain = 2 * input->parameters[GAIN];"));
    site.start_nodes();
    assert_eq!(site.measure_gain(0, 50.0), 2.0);
    let integral = site.list_integrator_outputs(0).last().unwrap().integral;
    assert_eq!(integral.fract(), 0.0, "another control law has taken over the stored state");
}
