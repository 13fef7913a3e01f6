#include "cli/program.h"

#include <fcntl.h>
#include <google/protobuf/stubs/logging.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <filesystem>
#include <iostream>

#include "base/error.h"
#include "base/system/notes.h"
#include "cli/commands/commands.h"
#include "cli/help.h"
#include "cli/ops/signals.h"
#include "client/finishing/block_denoiser.h"

namespace ferry {
namespace {

void add_group(CLI::App& program, const std::string& heading,
               std::initializer_list<void (*)(CLI::App&)> adders) {
  for (const auto add : adders) add(program);
  for (CLI::App* command : program.get_subcommands(nullptr)) {
    if (command->get_group() == program.get_group()) command->group(heading);
  }
}

// Protobuf complains of what a peer has sent straight to standard error, where a node must never
// wait. Its callers report the failure themselves.
void quieten_protobuf() {
  using google::protobuf::LogLevel;
  google::protobuf::SetLogHandler([](LogLevel level, const char*, int, const std::string& message) {
    if (level == LogLevel::LOGLEVEL_FATAL) print_note("ferry: {}\n", message);
  });
}

// The next file or socket would take the number of one that is closed, and get what is printed.
// Writing to a closed standard output must still fail.
void fill_closed_standard_streams() {
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(stream, F_GETFD) < 0)
      open("/dev/null", stream == STDERR_FILENO ? O_WRONLY : O_RDONLY);
  }
}

[[noreturn]] void reject_usage(const CLI::App& program, const CLI::ParseError& error) {
  if (const auto words = program.remaining(); !words.empty()) {
    throw BadInput("'{}' is not a command; see `ferry --help`, or `ferry COMMAND --help`",
                   words.front());
  }
  const CLI::App* chosen = &program;
  while (!chosen->get_subcommands().empty()) chosen = chosen->get_subcommands().front();
  if (chosen != &program) throw BadInput("{}; see `{}--help`", error.what(), words_of(chosen));
  throw BadInput("a command is needed\n\n{}", program.help());
}

int run_command(int argc, char** argv) {
  if (argc == 2 && argv[1] == kDenoiseBlockArgument) {
    denoise_block_from_standard_input();
    return 0;
  }
  CLI::App program;
  define_program(program);
  try {
    program.parse(argc, argv);
    return 0;
  } catch (const CLI::Success& request) {
    return program.exit(request);
  } catch (const CLI::RuntimeError& verdict) {
    return verdict.get_exit_code();
  } catch (const CLI::ParseError& error) {
    reject_usage(program, error);
  }
}

void finish_output() {
  if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0 || !std::cout.flush()) {
    throw Failure("cannot write to standard output: {}", std::generic_category().message(errno));
  }
}

int report(int exit_code, const char* message) {
  die_quietly_if_output_is_unread();
  std::fprintf(stderr, "ferry: %s\n", message);
  return exit_code;
}

}  // namespace

void define_program(CLI::App& program) {
  program.name("ferry");
  program.description("Ferry: a path tracer for scenes that fit on no one machine.");
  program.set_version_flag("--version", "ferry " FERRY_VERSION, "Print the version and exit");
  program.require_subcommand(1);
  set_up_help(program);
  add_group(program, "For artists, on one machine",
            {add_bake_command, add_generate_command, add_info_command, add_shot_command,
             add_layer_command, add_render_command, add_diff_command});
  add_group(program, "For artists, on a farm",
            {add_submit_command, add_live_command, add_status_command, add_preview_command,
             add_wait_command, add_refine_command, add_explain_command, add_verify_command,
             add_cancel_command, add_pause_commands, add_priority_command, add_push_command,
             add_scenes_command, add_remove_command, add_view_command});
  add_group(program, "For those who run a farm",
            {add_farm_command, add_secrets_command, add_token_command, add_etcd_command,
             add_coordinator_command, add_worker_command, add_drain_command, add_forget_command,
             add_backup_commands, add_doctor_command});
  add_group(program, "For everyone", {add_completion_command});
}

int run_program(int argc, char** argv) {
  try {
    fill_closed_standard_streams();
    handle_signals();
    quieten_protobuf();
    const int exit_code = run_command(argc, argv);
    finish_output();
    return exit_code;
  } catch (const Error& error) {
    return report(error.exit_code(), error.what());
  } catch (const std::filesystem::filesystem_error& error) {
    const std::string message =
        fmt::format("{}: {}", error.path1().string(), error.code().message());
    return report(Failure::kExitCode, error.path1().empty() ? error.what() : message.c_str());
  } catch (const std::bad_alloc&) {
    return report(Failure::kExitCode, "out of memory; try a lower --memory or fewer --threads");
  } catch (const std::exception& error) {
    return report(Failure::kExitCode, error.what());
  }
}

}  // namespace ferry
