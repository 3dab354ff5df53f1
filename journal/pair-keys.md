# Pair keys: once, and not during an enrolment
