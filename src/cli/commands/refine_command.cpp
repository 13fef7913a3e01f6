#include "base/sampling/sampler.h"
#include "cli/commands/commands.h"
#include "cli/commands/order_options.h"
#include "cli/options/options.h"

namespace ferry {
namespace {

struct RefineOptions {
  uint32_t job = 0;
  uint32_t samples = 0;
  OrderOptions order;
};

void refine(const RefineOptions& options) {
  const auto start = FarmClient::Clock::now();
  FarmClient farm = options.order.connect();
  pb::ApiRequest about_the_draft;
  about_the_draft.mutable_job()->set_job(options.job);
  options.order.delivery().check_suits(farm.ask(about_the_draft).job());
  pb::SubmitRequest request = options.order.request();
  request.set_refines(options.job);
  request.set_samples(options.samples);
  options.order.await(farm, options.order.place(farm, std::move(request), {}).job(), start);
}

}  // namespace

void add_refine_command(CLI::App& program) {
  const auto options = std::make_shared<RefineOptions>();
  CLI::App& command =
      *program.add_subcommand("refine", "Add samples to a finished frame or sequence");
  const auto add_number = [&](const char* name, uint32_t& number, uint32_t most,
                              const char* description) {
    const auto take = [&number, most](const std::string& text) {
      number = parse_whole_number(text, 1, most);
    };
    add_parsed_option(command, name, take, description)->type_name("N")->required();
  };
  add_number("JOB", options->job, UINT32_MAX, "A job that is done");
  add_number("--spp", options->samples, kMaxSamples, "Samples a pixel, the old ones included");
  options->order.add_to(command);
  command.footer(
      "It makes a new job, which traces only the new samples. The image equals that of a frame\n"
      "rendered with them all at once, bit for bit. A sequence is traced and written again.");
  command.callback([options] { refine(*options); });
}

}  // namespace ferry
