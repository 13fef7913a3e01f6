#pragma once

#include <CLI/CLI.hpp>

#include "client/farm_client.h"

// What the commands that talk to a farm share. What the options write to must outlive the parse.
namespace ferry {

// The options --farm and --patience.
class FarmOption {
 public:
  enum class Waiting { kForAWhile, kForEver };  // Unless --patience says otherwise.

  // Returns --farm.
  CLI::Option* add_to(CLI::App& command);

  bool given() const { return !farm_.empty(); }
  // Whether the option or FERRY_FARM does.
  bool names_a_farm() const { return !address().empty(); }
  // Throws BadInput if neither the option nor FERRY_FARM names a farm.
  FarmClient connect(Waiting waiting = Waiting::kForAWhile) const;
  // A command line for the user to copy, such as "`ferry wait 3 --farm farm.json`".
  std::string suggest(const std::string& arguments) const;

 private:
  std::string address() const;

  std::string farm_;
  std::optional<FarmClient::Seconds> patience_;
};

CLI::Option* add_job_argument(CLI::App& command, uint32_t& job);

}  // namespace ferry
