#pragma once

#include <string>
#include <vector>

namespace ferry {

// What `ferry doctor` reports, in order. Each problem comes with what to do about it.
class Findings {
 public:
  enum class Verdict {
    kFine,
    kWarning,  // It works, but less well than it could.
    kProblem,  // It does not work, or one more failure would stop it.
  };
  struct Finding {
    Verdict verdict;
    std::string subject;
    std::string what;
    std::string advice;
  };

  void fine(std::string subject, std::string what);
  void warning(std::string subject, std::string what, std::string advice);
  void problem(std::string subject, std::string what, std::string advice);

  const std::vector<Finding>& all() const { return all_; }
  Verdict worst() const;
  std::string text() const;

 private:
  std::vector<Finding> all_;
};

}  // namespace ferry
