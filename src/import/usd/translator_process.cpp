#include "import/usd/translator_process.h"

#include <sys/wait.h>
#include <tbb/task_arena.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>

#include "base/system/installation.h"

namespace ferry {

// The folder translator/ as a zip file, which Python can run. The build makes it.
ByteView usd_translator_archive();

namespace usd {
namespace {

constexpr int kArchiveDescriptor = 3;
constexpr int kQuestionsDescriptor = 4;

// A studio's own Python keeps its environment (translator/studio/python.py). With -I, a studio's
// PYTHONPATH cannot bring another version of the library into the wheel's.
std::vector<std::string> python_command() {
  const char* const chosen = std::getenv("FERRY_USD_PYTHON");
  if (chosen != nullptr && *chosen != '\0') return {chosen};
  return {wheel_environment("usd") / "bin/python", "-I"};
}

}  // namespace

nlohmann::json request_for(const std::filesystem::path& path, const ImportOptions& options,
                           uint64_t memory) {
  nlohmann::json request = {{"variants", options.variants},
                            {"camera", options.camera},
                            {"file", path.string()},
                            {"memory", memory},
                            {"threads", tbb::this_task_arena::max_concurrency()}};
  if (!options.passes.empty()) request["passes"] = options.passes;
  if (!options.settings.empty()) request["settings"] = options.settings;
  for (const auto* list : {&options.layers, &options.mattes_of_shot}) {
    for (const std::string& layer : *list) request["layers"].push_back(layer);
  }
  if (options.frame) request["frame"] = *options.frame;
  if (options.shutter) request["shutter"] = *options.shutter;
  if (options.needs_vectors) request["needs_vectors"] = true;
  if (options.forgoes_vectors) request["forgoes_vectors"] = true;
  return request;
}

TranslatorProcess::TranslatorProcess(nlohmann::json request, std::string file,
                                     std::string_view earlier_questions)
    : file_(std::move(file)) {
  File questions = create_file_in_memory("questions");
  questions.write_at(0, bytes_of(earlier_questions));
  if (!earlier_questions.empty()) request["has_earlier_questions"] = true;
  std::vector<std::string> command = python_command();
  command.push_back(fmt::format("/proc/self/fd/{}", kArchiveDescriptor));
  command.push_back(request.dump(-1, ' ', true, nlohmann::json::error_handler_t::replace));
  File archive = create_file_in_memory("translator");
  archive.write_at(0, usd_translator_archive());
  child_.emplace(std::move(command),
                 std::map<int, const File*>{{STDIN_FILENO, &answers_.first},
                                            {STDOUT_FILENO, &*records_.second},
                                            {kArchiveDescriptor, &archive},
                                            {kQuestionsDescriptor, &questions}});
  records_.second.reset();
}

// An answer is shorter than PIPE_BUF, so it is written whole and at once.
void TranslatorProcess::reply(std::string_view line) const {
  if (write(answers_.second.descriptor(), line.data(), line.size()) < 0)
    throw Failure("{}: cannot write to the USD translator", file_);
}

void TranslatorProcess::explain_early_end() {
  const int status = child_->wait();
  if (!WIFSIGNALED(status)) throw Failure("{}: the USD translator failed", file_);
  const int signal = WTERMSIG(status);
  if (signal == SIGSEGV || signal == SIGBUS || signal == SIGABRT)
    throw BadInput("{}: USD's library crashed on it, so one of its layers may be damaged", file_);
  throw Failure("{}: the USD translator was ended by signal {}", file_, signal);
}

}  // namespace usd
}  // namespace ferry
