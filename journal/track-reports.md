# Track reports
