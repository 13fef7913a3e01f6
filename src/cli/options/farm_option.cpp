#include "cli/options/farm_option.h"

#include "base/error.h"
#include "base/system/notes.h"
#include "cli/options/options.h"

namespace ferry {
namespace {

constexpr const char* kFarmVariable = "FERRY_FARM";
constexpr FarmClient::Seconds kUsualPatience(30);  // Several elections' worth.

}  // namespace

CLI::Option* FarmOption::add_to(CLI::App& command) {
  CLI::Option* farm =
      command
          .add_option(
              "--farm", farm_,
              "A farm file, or the coordinators' URLs with commas between (default: $FERRY_FARM)")
          ->type_name("FILE");
  const auto take = [this](const std::string& text) {
    patience_ = FarmClient::Seconds(parse_whole_number(text, 0, UINT32_MAX));
  };
  add_parsed_option(command, "--patience", take,
                    "Exit 75 once the farm has not answered for this long (default: 30, and no "
                    "limit while waiting for a job). A change or an upload that the farm is "
                    "working on gets 28 s more")
      ->type_name("SECONDS");
  return farm;
}

std::string FarmOption::address() const {
  const char* variable = std::getenv(kFarmVariable);
  return given() || variable == nullptr ? farm_ : variable;
}

FarmClient FarmOption::connect(Waiting waiting) const {
  const std::string farm = address();
  if (farm.empty()) {
    throw BadInput("which farm? Give --farm DIR/farm.json or set {}; `ferry farm up` starts one",
                   kFarmVariable);
  }
  return FarmClient(
      {.farm = FarmAddress::find(farm),
       .patience = patience_ || waiting == Waiting::kForEver ? patience_ : kUsualPatience,
       .on_trouble = [](const std::string& trouble) {
         print_note("Still trying: {}.\n", trouble);
       }});
}

std::string FarmOption::suggest(const std::string& arguments) const {
  return fmt::format("`ferry {}{}`", arguments, given() ? " --farm " + farm_ : "");
}

CLI::Option* add_job_argument(CLI::App& command, uint32_t& job) {
  const auto take = [&job](const std::string& text) {
    job = static_cast<uint32_t>(parse_whole_number(text, 0, UINT32_MAX));
  };
  return add_parsed_option(command, "JOB", take, "The number that `ferry submit` gave")
      ->type_name("N");
}

}  // namespace ferry
