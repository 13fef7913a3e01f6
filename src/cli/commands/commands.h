#pragma once

#include <CLI/CLI.hpp>

// Each function adds a subcommand whose callback does the work, and fails by throwing an Error. A
// command that has already printed its reason throws CLI::RuntimeError(exit_code). The commands'
// examples are in help.cpp, and completion.h says how to name the types of their options.
namespace ferry {

void add_bake_command(CLI::App& program);
void add_generate_command(CLI::App& program);
void add_info_command(CLI::App& program);
void add_shot_command(CLI::App& program);
void add_render_command(CLI::App& program);
void add_diff_command(CLI::App& program);
void add_farm_command(CLI::App& program);
void add_secrets_command(CLI::App& program);
void add_token_command(CLI::App& program);
void add_etcd_command(CLI::App& program);
void add_coordinator_command(CLI::App& program);
void add_worker_command(CLI::App& program);
void add_push_command(CLI::App& program);
void add_scenes_command(CLI::App& program);
void add_remove_command(CLI::App& program);
void add_submit_command(CLI::App& program);
void add_live_command(CLI::App& program);
void add_layer_command(CLI::App& program);
void add_view_command(CLI::App& program);
void add_refine_command(CLI::App& program);
void add_wait_command(CLI::App& program);
void add_preview_command(CLI::App& program);
void add_status_command(CLI::App& program);
void add_explain_command(CLI::App& program);
void add_verify_command(CLI::App& program);
void add_cancel_command(CLI::App& program);
void add_pause_commands(CLI::App& program);
void add_priority_command(CLI::App& program);
void add_drain_command(CLI::App& program);
void add_forget_command(CLI::App& program);
void add_backup_commands(CLI::App& program);
void add_doctor_command(CLI::App& program);
void add_completion_command(CLI::App& program);

}  // namespace ferry
