#pragma once

#include "base/system/child_process.h"
#include "import/importer.h"
#include "import/usd/records.h"

namespace ferry::usd {

// As translator/request.py takes it. The translator may use `memory`, and the threads of the
// calling TBB arena.
nlohmann::json request_for(const std::filesystem::path& path, const ImportOptions& options,
                           uint64_t memory);

// One run of the translator, which is ended when this is destroyed. Messages start with `file`.
class TranslatorProcess {
 public:
  // `earlier_questions` are those of the sequence's earlier frames, as SourceVersion lists them.
  TranslatorProcess(nlohmann::json request, std::string file,
                    std::string_view earlier_questions = {});

  size_t read(std::span<uint8_t> into) const { return read_fully(records_.first, into); }
  void reply(std::string_view line) const;
  void wait() { child_->wait(); }
  // Throws why its stream has ended before its shot.
  [[noreturn]] void explain_early_end();

 private:
  std::string file_;
  std::pair<File, std::optional<File>> records_ = create_pipe();
  // Its end for reading stays open here, so a write is safe even if the translator has died.
  std::pair<File, File> answers_ = create_pipe();
  std::optional<ChildProcess> child_;
};

}  // namespace ferry::usd
