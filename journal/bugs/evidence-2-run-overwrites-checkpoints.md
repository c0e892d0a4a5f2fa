# `run --output-directory .` overwrote a deployment's checkpoints

- **Found by:** An independent test of cd37a280.
- **How it showed:** The replicas then refused files of another `cluster_id`, and the confirmed trip was gone.
- **Cause:** The launcher used `OUTPUT/data/NAME`, which is also the default of a deployment.
- **Fix:** Its nodes keep their files in a new temporary directory inside the output directory. `run` and `simulate` also refuse a node's
  data directory as their output.
- **Test:** `a_scenario_changes_no_file_of_a_deployment_in_its_output_directory`.
- **Cost:** A run's `checkpoints` are deleted at its end.
