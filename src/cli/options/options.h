#pragma once

#include <CLI/CLI.hpp>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>

// Options that several commands share. What they write to must outlive the parse.
#include "base/whole_number.h"

namespace ferry {

struct BakeOptions;
struct ImportOptions;

// `take` gets the option's text. If it throws BadInput, the message gains the option's name.
CLI::Option* add_parsed_option(CLI::App& command, const std::string& name,
                               std::function<void(const std::string&)> take,
                               const std::string& description);

// "512MB", and "20M". A value other than zero is shown by --help as the default.
CLI::Option* add_size_option(CLI::App& command, const std::string& name, uint64_t& bytes,
                             const std::string& description);
CLI::Option* add_count_option(CLI::App& command, const std::string& name, uint64_t& count,
                              const std::string& description);

// -o, for a name that `write_image` takes.
CLI::Option* add_image_option(CLI::App& command, std::string& path);

// --memory and --region-size.
void add_bake_options(CLI::App& command, BakeOptions& options);

// --variant, --camera, --time, --allow and the like.
void add_import_options(CLI::App& command, ImportOptions& options);

// --replicas. `take` gets a text that ReplicaAllowance can parse.
void add_replicas_option(CLI::App& command, std::function<void(const std::string&)> take);
void add_copies_option(CLI::App& command, std::function<void(uint32_t)> take);
void add_store_option(CLI::App& command, std::function<void(const std::string&)> take);
void add_outputs_option(CLI::App& command, std::function<void(const std::string&)> take);

// A size, or nothing for "cgroup". Throws BadInput.
std::optional<uint64_t> parse_worker_memory(const std::string& text);
// Throws BadInput if no worker can run under that cap.
void check_worker_memory(const std::string& option, uint64_t bytes);

inline constexpr uint64_t kMaxThreads = 1024;

// --threads N: by default, as many as the cores that the process may run on.
class ThreadsOption {
 public:
  void add_to(CLI::App& command);

  int count() const;
  // Every TBB algorithm within `work` has that many threads, even if there are fewer cores.
  void run(const std::function<void()>& work) const;

 private:
  int chosen_ = 0;
};

}  // namespace ferry
