// Some tests run the program in a bare environment, where it must overlook the same things.

extern "C" const char* __tsan_default_options() { return "suppressions='" FERRY_SUPPRESSIONS "'"; }
