#include <memory>

#include "base/system/file.h"
#include "base/system/notes.h"
#include "cli/commands/commands.h"
#include "cli/options/options.h"
#include "cli/output/delivery.h"
#include "cli/output/explanation_report.h"
#include "cli/output/job_json.h"
#include "client/jobs.h"
#include "protocol/api/farm_report.h"
#include "render/image/deep_image.h"
#include "render/image/image_output.h"

// The commands that look at jobs, and at the farm, after a submit.
namespace ferry {
namespace {

struct JobOptions {
  uint32_t job = 0;
  FarmOption farm;
};

void preview(const JobOptions& options, const std::string& output,
             const FinishingOptions& finishing, bool wants_pilot) {
  check_writable(numbered(output, std::nullopt));
  finishing.check(output);
  FarmClient farm = options.farm.connect();
  pb::JobInfo job = look_up_job(farm, options.job);
  check_has_an_image(job);
  // A job that another has replaced keeps its samples, to compare with that one's.
  const bool was_replaced = job.superseded_by() != 0 || job.restarted_as() != 0;
  if (!was_replaced || job.progress() == 0) check_not_abandoned(job);
  if (job.restarted_as() != 0) print_note("note: job {} was {}.\n", job.job(), job.reason());
  const bool is_pilot = wants_pilot && job.pilot() != 0;
  if (is_pilot) job = look_up_job(farm, job.pilot());
  if (wants_pilot && job.least_samples() == 0)
    throw RefusedForNow("job {} has no pilot picture yet", options.job);
  const bool streams = is_exr_name(output) && !finishing.denoises() && !finishing.converts();
  ImageAssembler assembler(farm, job,
                           {.final_exr = streams ? output : "",
                            .deep_exr = deep_name_beside(output),
                            .keeps_image = !streams,
                            .form = finishing.form_for(fetchable(job)),
                            .is_preview = true});
  if (const std::optional<std::string> trouble = assembler.fetch(job, 1)) {
    throw RefusedForNow("job {} has no preview for now: {}", options.job, *trouble);
  }
  assembler.commit_deep_exr();
  if (streams) {
    assembler.commit_exr();
  } else {
    finishing.write(assembler.image(), assembler.shot(), output);
  }
  if (is_pilot) {
    const PixelRect window = assembler.shot().window();
    return print_note("Wrote {}: the pilot picture, {}x{} at {} spp.\n", output, window.width(),
                      window.height(), job.samples());
  }
  print_note("Wrote {}: its tiles have from {} to {} of {} spp.\n",
             names_of_files(output, assembler.shot()), assembler.least_samples(),
             assembler.most_samples(), job.samples());
}

void print_json(const google::protobuf::Message& message) {
  fmt::print("{}\n", plain_json(message).dump(2));
}

void show_job(const JobOptions& options, bool json) {
  FarmClient farm = options.farm.connect();
  const pb::JobInfo job = look_up_job(farm, options.job);
  if (json) {
    print_json(job);
  } else {
    fmt::print("{}", report_job(job));
  }
}

void show_farm(const FarmOption& option, bool json) {
  FarmClient farm = option.connect();
  const pb::FarmInfo info = look_up_farm(farm);
  if (json) {
    print_json(info);
  } else {
    fmt::print("{}", report_farm(info));
  }
}

void explain(const JobOptions& options, bool json) {
  pb::ApiRequest request;
  request.mutable_explain()->set_job(options.job);
  const pb::ApiResponse response = options.farm.connect().call(request);
  if (!json) return fmt::print("{}", report_explanation(response.job(), response.explanation()));
  nlohmann::ordered_json all = {{"job", options.job},
                                {"state", state_name(response.job().state())},
                                {"findings", findings(response.explanation())}};
  all.update(plain_json(response.explanation()));
  fmt::print("{}\n", all.dump(2));
}

void cancel(const JobOptions& options) {
  pb::ApiRequest request;
  request.mutable_cancel()->set_job(options.job);
  const pb::JobInfo job = options.farm.connect().call(request).job();
  print_note("Job {} {}.\n", job.job(),
             job.state() == pb::JobInfo::CANCELLED
                 ? "is cancelled"
                 : "had ended already: " + state_name(job.state()));
}

void change(const JobOptions& options, pb::JobChange change, const std::string& outcome) {
  FarmClient farm = options.farm.connect();
  change.set_job(options.job);
  const pb::JobInfo job = change_job(farm, std::move(change));
  print_note(
      "Job {} {}.\n", job.job(),
      job.state() >= pb::JobInfo::DONE ? "had ended already: " + state_name(job.state()) : outcome);
}

}  // namespace

void add_wait_command(CLI::App& program) {
  const auto options = std::make_shared<JobOptions>();
  const auto delivery = std::make_shared<Delivery>();
  CLI::App& command = *program.add_subcommand("wait", "Wait for a job, and fetch its image");
  add_job_argument(command, options->job)->required();
  delivery->add_to(command);
  options->farm.add_to(command);
  command.footer(
      "It waits through pauses and elections, and follows a job that an upgrade starts again.\n"
      "A job that is cancelled or fails exits 1, or 2 if its shot or scene is at fault.");
  command.callback([options, delivery] {
    delivery->check_outputs();
    FarmClient farm = options->farm.connect(FarmOption::Waiting::kForEver);
    delivery->check_denoiser(farm);
    delivery->await(farm, options->farm, options->job, std::nullopt);
  });
}

void add_preview_command(CLI::App& program) {
  const auto options = std::make_shared<JobOptions>();
  const auto output = std::make_shared<std::string>();
  const auto finishing = std::make_shared<FinishingOptions>();
  CLI::App& command = *program.add_subcommand("preview", "Fetch a job's image as it is so far");
  add_job_argument(command, options->job)->required();
  add_image_option(command, *output)->required();
  const CLI::Option* pilot = command.add_flag("--pilot")->description(
      "Fetch the tiny picture that a large frame begins with, or else a preview that is whole");
  finishing->add_to(command);
  options->farm.add_to(command);
  command.footer(
      "The channel `samples` has each pixel's count. Where that is N, the pixel equals that of\n"
      "`ferry render --spp N`. While a lost tile is traced again, it exits 75.\n"
      "With --pilot it also exits 75 until there is a picture of the whole frame.");
  command.callback([options, output, finishing, pilot] {
    preview(*options, *output, *finishing, !pilot->empty());
  });
}

void add_status_command(CLI::App& program) {
  const auto options = std::make_shared<JobOptions>();
  CLI::App& command =
      *program.add_subcommand("status", "Show a farm's workers, scenes and jobs, or one job");
  const CLI::Option* job = add_job_argument(command, options->job);
  const CLI::Option* json = command.add_flag("--json")->description("Print JSON");
  options->farm.add_to(command);
  command.callback([options, job, json] {
    if (job->empty()) {
      show_farm(options->farm, !json->empty());
    } else {
      show_job(*options, !json->empty());
    }
  });
}

void add_explain_command(CLI::App& program) {
  const auto options = std::make_shared<JobOptions>();
  CLI::App& command = *program.add_subcommand("explain", "Show where a job's time went");
  add_job_argument(command, options->job)->required();
  const CLI::Option* json =
      command.add_flag("--json")->description("Print JSON, with every worker");
  options->farm.add_to(command);
  command.footer("For a job that is running, the figures are about a second old.");
  command.callback([options, json] { explain(*options, !json->empty()); });
}

void add_cancel_command(CLI::App& program) {
  const auto options = std::make_shared<JobOptions>();
  CLI::App& command = *program.add_subcommand("cancel", "End a job that has not finished");
  add_job_argument(command, options->job)->required();
  options->farm.add_to(command);
  command.callback([options] { cancel(*options); });
}

void add_pause_commands(CLI::App& program) {
  const auto add = [&](const char* name, const char* description, bool paused) -> CLI::App& {
    const auto options = std::make_shared<JobOptions>();
    CLI::App& command = *program.add_subcommand(name, description);
    add_job_argument(command, options->job)->required();
    options->farm.add_to(command);
    return *command.callback([options, paused] {
      pb::JobChange request;
      request.set_paused(paused);
      change(*options, request, paused ? "is paused" : "may go on");
    });
  };
  add("pause", "Stop tracing a job, and keep what it has", true)
      .footer(
          "It keeps its place in the queue, and can be previewed. `ferry resume` lets it go on.");
  add("resume", "Let a job go on after `ferry pause`", false);
}

void add_priority_command(CLI::App& program) {
  const auto options = std::make_shared<JobOptions>();
  const auto priority = std::make_shared<int32_t>();
  CLI::App& command = *program.add_subcommand("priority", "Change the priority of a job");
  add_job_argument(command, options->job)->required();
  command.add_option("PRIORITY", *priority, "As for `ferry submit --priority`")
      ->type_name("N")
      ->required();
  options->farm.add_to(command);
  command.callback([options, priority] {
    pb::JobChange request;
    request.set_priority(*priority);
    change(*options, request, fmt::format("has priority {}", *priority));
  });
}

}  // namespace ferry
